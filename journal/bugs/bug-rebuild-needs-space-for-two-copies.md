# A returning node on a half-full disk never rejoined

- **Found by:** a model that tested resource limits (`returning_node_stops_writes`).
- **Symptom:** a node that returned after the logs were trimmed failed 92 rebuilds in 360 s, and held the logs until all writes failed.
- **Cause:** a rebuild kept the outdated copy until the new one was complete, and the node [counted as healthy](bug-stalled-member-counts-as-healthy.md).
- **Fix:** after `disk_full`, the node deletes a trimmed copy if all teammates that are not released confirm theirs, and are a majority.
- **Test:** `StalledMember.TrimmedCopyMakesSpaceForItsRebuild` fails without the fix. The script ends fully replicated, after one failed attempt.
- **Cost:** that outdated copy is no longer available to a salvage. A damaged copy, or one in a team of two, still needs space for both.
