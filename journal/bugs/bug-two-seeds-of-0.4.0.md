# Two hangs that the last seeds of 0.4.0 found

Neither lost a commit. Each test fails without its fix. No second model has reviewed the fixes.

## A move never received a page

Seed 734 failed at b8134459: two shards of a team with a dead member never moved. Its destinations logged timeouts for 120 s.

The first guess was the new bound on read queues. A temporary log event showed that the source read each page in a millisecond. It then paced the page before its reply, and the seed had drawn
the lowest minimum rate with the default page of 256 KiB. That takes about 2 s, which is the destination's timeout, so every full page was paid for and discarded. The defaults need 16 ms.

A page now has at most a sixteenth of a second at the minimum rate. Replying first and pacing the next page would also work, but would let a burst precede every pause.
The test is `PacedMove.FinishesIfAFullPageWouldOutlastItsTimeout`. Checkpoint chunks are paced alike, and seed 640000938 may have the same cause; that was not examined.

## A new node with a damaged log manifest was refused

In seed 650001934 of b438281d, three machines committed nothing after the faults had ended. A node with a new disk held a log of an unpublished generation, whose manifest was damaged, and restarted before its first view.
That log has the start version 0, which equaled the node's timeline. So the node reported a committed version without a lineage, and each controller refused it as part of another history.

A log now reports no version for timeline 0, and the seed passes with that change alone. The test is `LogDamage.LogWithoutManifestReportsNoCommittedVersionForTimelineZero`.
