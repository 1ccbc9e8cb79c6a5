# A lossy recovery from a damaged copy omitted commits that intact logs held

- **Found by** a model that retested the [use of damaged copies](bug-sole-damaged-seed-is-unusable.md), in 2 of 2 runs.
- **Symptom.** The last copy had damaged blocks, and all logs were intact. `recover` listed the commits of the last 18 to 24 s as lost for all tenants.
  It used no damaged copy of a former member.
- **Cause.** The node converted its readable rows directly into the first copy of a new team, at their durable version. Only members scanned their copies.
- **Fix.** The plan counts the readable ranges at the version to which the logs continue them, and names the copy by a checksum of its scan. After the acceptance,
  the node copies those rows to a new engine and opens an ordinary replica, which replays the stream. A team never starts from a damaged copy any more, so the
  code that read the new team's first entry is gone. Former members scan too, and intact copies of former members also replay the logs.
- **Rejected options.**

  | Option | Why not |
  |---|---|
  | Replay into the damaged engine | Compactions and atomic operations fail on the damage. |
  | Switch to the readable rows before the plan | A read error may be transient, and the logs would be trimmed beyond the quarantined copy without an acceptance. |
  | Replay into a disposable second engine | It takes the space that a rebuild needs, and runs beside the rebuild, whose cleanup deletes it. |
  | Follow the stream without rows | Its position would be false once the logs behind it were lost. |

- **A bug of the first fix,** found by the `lost-disks` scenario in 1 of 60 seeds: a new team took the former member, which quarantined its damaged copy, and the next
  plan listed all rows as lost. Such a copy now waits for the owners' confirmations like an intact one, and no team takes its node while another lacks a source.
  Another: the plan id covered the source's replayed version, which grows with current logs, so no acceptance matched.
- **Tests.** `DamagedSeed.ReadableRowsKeepTheCommitsThatIntactLogsHold`, `CopyIsUnchangedUntilItsLossIsAccepted` and `Copy*SuppliesItsReadableRows`.
- **Limits.** The whole cluster waits for the extraction, up to `salvage_timeout` if the logs are current. A longer one leaves the team blocked, and needs a second `recover`.
