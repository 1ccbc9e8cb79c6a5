# Brief absences of a coordinator made older times unrestorable

- **Found by:** a model that tested the code.
- **Symptom:** With one clock 0.6 s ahead, `restore --time` refused an older time after 65 pauses of another coordinator.
- **Cause:** When the bound of the median narrowed again, the chain took that for a backward step, and it keeps the offsets of only 64 steps.
- **Fix:** A regression counts as a step only above 2 s, which no uncertainty reaches. A lesser one is clamped, and raises the uncertainty of its samples.
- **Tests:** `ChainTime.AnUncertainSampleIsNoStepOfTheClocks`.
- **Cost:** None. After 64 accepted steps within the retention, older moments still need `--version`.
