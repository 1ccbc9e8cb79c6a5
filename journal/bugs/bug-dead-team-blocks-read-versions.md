# A dead team stalled `get_read_version`

- **Found by:** a model that followed open leads, with `dead_team_blocks_read_versions`.
- **Symptom:** Beside 300 reads of a dead team, transactions of other teams waited in `get_read_version`, and `status/json` reported no quorum.
- **Cause:** The call waited for a permit of the first shard's team, which the retrying reads held.
- **Fix:** It waits only while some replica of that team has not failed since its last reply. Feed reads and the status key share that path.
- **Test:** `ClientBesideFailure.ReadsOfADeadTeamDelayNoReadVersion`.
- **Cost:** A silent team delays the call until its first reads have timed out.
