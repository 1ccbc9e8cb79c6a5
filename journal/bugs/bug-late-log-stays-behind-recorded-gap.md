# With drained copies, `recover` gave up an absent retired log without a loss id

- **Found by:** a model that tested the operator's tools (3 of 3).
- **Symptom:** After a staggered restore, the only copies were on nodes that had been drained after their snapshots. The longest log of the retired generation was down at the first
  `recover --accept-data-loss`, which listed no loss and exited with 0. That node started directly afterwards, but its commits were never read.
- **Cause:** The recovery recorded `last_readable_version` from the running logs. A later one raised it only with `--without-logs` or if all replicas answered, which a replica that has
  deleted its retired log cannot. Former members also never retried the logs, although the salvage uses their copies.
- **Fix:** Every forced recovery shortens or removes a recorded gap if a longer log answers (`extend_readable_versions`), and the forecast does not count that as giving up logs.
  Accepting a loss takes a forced recovery, so the log is read first. A node that left its team before such a gap retries the logs once per forced recovery (`retry_logs_as_former_member`).
- **Rejected, by reading:** Listing the loss if a replica has not answered. A returned machine beside a dead log node and a team that is down looks the same, so that would
  bring back `bug-returned-machine-blocks-recover.md`.
- **Tests:** `RestoreWithLateNodes.NextForcedRecoveryReadsTheLongerLog` fails without the controller's change, and its drained variant without that of storage.
  `StaggeredRestore.CopiesReadTheTailFromALateLog` covers a gap that is removed.
- **Cost:** A salvage waits for the retry of such a former member, whose check of the logs takes at most 5 s. No format changes.
- **Limits:**
  - If no running log supplies a needed version, the generation is not listed, so no gap exists to shorten (`RetiredLogThatStartsLateStaysUnread`).
  - By reading: a former member does not retry once it has joined another team, or if it left its team while no gap was recorded.
