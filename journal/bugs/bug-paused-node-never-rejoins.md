# A node that missed the replacement of all coordinators never registered again

**Found by** a model that tested leads on logs and disks, and did not write the code.

**Symptom.** A spare log node was paused while all coordinators were drained and wiped. When its zone later needed it, commits stopped until
the node was restarted.

**Cause.** A running node learned of new coordinators only from the ones that it knew.

**Fix.** While a node finds no controller, it also asks the coordinators of its newest view, which peers relay to it, and those of its cluster
file, which it reads again every second. They are only contacts; a majority must still confirm a membership.

**Tests.** `MissedCoordinatorChange.*`.

**Cost.** One small file read a second on a node without a controller.
