# The cluster clock

## Problem

Expiry believed the coordinators' median wall clock, and the backup had a second median of its own. A shared time server that was wrong for 3 s deleted every key with a day to live,
and made retention delete snapshots. The clock must ignore such a step, return after it, converge on a lasting correction, and still count an outage.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Each reader compares the median with its own monotonic clock | A reader that starts during the step has nothing to compare with, and one monotonic clock decides. |
| Each coordinator keeps a steady clock in memory, and copies its peers' | A restart of all processes looks like an outage. The clocks need a protocol of their own to stay together. |
| Versions as the elapsed time | They follow one sequencer's clock, and stand still in an outage. |
| Slew towards a lasting correction | At any rate that converges, existing keys expire early by that rate. |
| **Anchors of the boot clocks in the register, and an offset** | Chosen. Any reader computes the same time from its view and one round of replies, through elections and restarts. |

## Decisions

- **A lasting forward step changes the offset, not the time.** That is the only way to converge while no existing key expires early. Deadlines then differ from wall times by the offset, so backups record it.
- **A lasting backward step sets the time back.** It cannot be told from a forward jump of the boot clocks, and of the two readings only this one deletes nothing. Existing keys are late by the step.
- **Stamps follow the elapsed time.** With the later of the two sources, keys that were written during a brief forward step would outlive their time to live by the step.
- **A rebooted machine has no vote** on the elapsed time, so one surviving coordinator carries it through a reboot of the others.
- **The minute is counted in comparisons,** because the controller's monotonic clock may be the wrong one.
- **Feeds need no change.** Their retention counts versions, and reads no wall clock.

## Open

- After a reboot of all coordinators, a wrong wall clock cannot be told from a long outage, and an outage must count.
- A pause of all virtual machines that their boot clocks omit delays existing deadlines by its length.
- While nodes of 0.4.0 run storage or proxies, they follow the wall clocks alone.
