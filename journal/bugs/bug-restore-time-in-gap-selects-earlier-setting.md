# A time between two windows selected the clocks' earlier setting

- **Found by:** a model that tested the operator's tools, with `restore_time_in_gap_selects_earlier_setting`.
- **Symptom:** After a backward step of 95 s, `restore --time` of a moment in a gap exited 0 with the state of 95 s before.
- **Cause:** An earlier setting counted whenever no window had the time under the last one.
- **Fix:** `may_repeat_in_gap()` refuses the match if a later setting may have shown the time outside the windows. The error names the version.
- **Test:** `BackupWithWrongClocks.ATimeBetweenTwoWindowsSelectsNoEarlierSetting`.
