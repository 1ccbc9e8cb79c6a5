# A briefly full disk removed a joiner

- **Found by:** a model that read the detection of stalls.
- **Symptom:** a joiner's disk was full for 8 s. Its next attempt ran without a fault, but it counted as stalled, and a second spare joined to replace it.
- **Cause:** after one `disk_full`, only a complete transfer counted as progress. Any copy that took over 40 s therefore timed out.
- **Fix:** `disk_full` follows [the rule for all repeated work](bug-partial-progress-counts-as-healthy.md). Bytes count once they are written, so attempts on a disk that is still full add nothing.
- **Test:** `StalledMember.JoinerWithABrieflyFullDiskStays` fails without the fix. `JoinerWithoutSpaceForItsCopyIsReplaced` is the control.
- **Cost:** a disk that is too small for the copy is detected after three attempts instead of one.
