# The backup's status listed a version that a restore refused

Seed 1082 of 565dbeb0 failed with `not_restorable` for the earliest version of the status, which the status still listed afterwards. It happened just after a recovery had moved the manager.

The status comes from the last manifest that the manager knows, and a restore reads the newest in the store. Retention shortened a window with one manifest. The two therefore disagree while that
manifest is unacknowledged, or if a replaced manager has written it. Even without a fault, an operator who copied `earliest_version` from the status could be refused a moment later.

Reading the store for each status would make the status hang with the store. Instead, retention now announces the new first pass one interval before it shortens the windows, and the status
shows the announcement. The test is `Restore.AVersionThatTheStatusListsStaysRestorableForARetentionInterval`.
