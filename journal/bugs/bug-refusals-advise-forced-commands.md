# Two refusals advised commands that give up data

- **Found by:** model testers, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| During an ordinary restart of three zones, `maintenance` advised `recover --accept-data-loss`. | The refusal quoted all problems of `status`, including what the recovery waited for. | During a recovery, it says so and refers to `status`. `/safe-to-stop` shares the text. | `StopApprovals.RefusalDuringARecoveryAdvisesNoLossOfData` |
| At the connection limit, `status` said that no node answers, and named `force-coordinators`. | A coordinator that refused the connection counted as silent. | If a majority answers or is overloaded, the error names the limit only. The last line of `status` includes it. | `VoteCounter.CoordinatorsAtTheirConnectionLimitDoNotCountAsLost` |

The fixes cost nothing.
