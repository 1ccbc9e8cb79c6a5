# A clock step misled `restore --time` and imports

**Found by** a model that tested the [cluster clock](../cluster-clock.md), and did not write it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a backward step of 20 s, a restore to the present exited 0 without the last 20 s of commits. | A time after the backup's end matched the clocks' earlier setting. | Such a time is refused, with the version of that match. | `BackupWithWrongClocks.ATimeAfterTheEndSelectsNoEarlierSetting` |
| An import while the destination's clocks were two days ahead lost its keys after their correction. | The import subtracted an offset that the correction undid. | Only offsets that delay a deadline count. | `ImportWithWrongClocks.DuringAnAcceptedStepShortensNoDeadline` |

`TimesOnBothSidesOfLastingStepsAreRestorable` ended with a backward step, and so required the first wrong answer. It now takes its two steps in the other order.

**Cost.** After a backward step, the times that it has skipped back over need `--version`. After a real forward correction, imported keys live longer by that step.
