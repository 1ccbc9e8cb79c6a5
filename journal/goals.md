# Goals

The state of the bug round after the first of its four landings. All testers were models. [The goals of 0.4.0](goals-of-0.4.0.md) have the speed figures, which this landing did not address.

## Open losses and wrong answers

| Bug | State |
|---|---|
| `recover` gives up a last RocksDB copy that lacks one table. | Not tried; native copies are fixed. `LostTableKnownIssue.*` |
| An old object that the store has lost stays listed until the audit reaches it: 63 hours for 7 days, by arithmetic. | The newest 32 manifests and the oldest one are checked every few seconds. No test shows the delay. |
| `status`, `maintenance` and `/safe-to-stop` approve some stops that end service. | No time; three scripts. The approval of a last copy is fixed. |
| Sampled sizes give small tenants `storage_quota_exceeded`, and the check above a quota misjudges some commits. | No time; see the README. |
| The fixture `RestoreWithWitness` once lost a commit. | Not reproduced in 40 seeds. Seeds 5135 and 5967 pass, but their draws have changed. |

No fix exists for these, by argument:

- [A power loss that destroys all logs](bugs/bug-without-logs-loses-seconds.md) loses the commits that are on no other disk. The plan now states the true bound.
- [Four limits of detecting a lost history](limits-of-lost-history.md), and [two of revocations](revocation-limits.md). The nodes' disks [hold the S3 secret](bugs/bug-backup-secrets-are-readable.md), with mode 0600.
- A wrong wall clock counts as an outage if [every coordinator reboots](cluster-clock.md) during it.
- A marker value of 0.3.0 in an engine that 0.4.0 has opened [looks like a header](bugs/bug-upgrade-alters-deadline-marker-values.md).
- An export of 0.4.0 has no completion marker. An unmarked copy of the disks looks like the original if that is silent. An empty mount point looks like an empty store at the first `backup start`.
- An import from FoundationDB cannot see a write without a conflict range that is undone between its passes: the source keeps no trace of it.
- The shell's `set KEY VALUE TTL_MS` [keeps its syntax](bugs/bug-shell-takes-last-word-as-time-to-live.md), and now names the expiry.

## Scripts

The first three groups ran together on da6e6fec. The other counts are of scripts that passed after their fix.

| Group | Pass | Remarks |
|---|---|---|
| Losses | 22 of 23 | `without_logs_loses_seconds` is replaced by `Durations/UnpersistedCommits.*`, which compares the loss with the plan. |
| Backups | 25 of 25 | The backup checker was clean for 10 minutes. |
| Security | 11 of 11 | `revocation_limit_is_permanent`, of an earlier group, needs its ids in the authority's list. |
| Faults | 8 of 16 | `lossy_availability_zone_stops_commits` passes with a corrected firewall rule, with which 0.4.0 also passed once. |
| Limits, repair, slowdowns | 0 of 26, 0 of 13, 0 of 3 | |
| Quotas and clients | 5 of 21 | |

Each script that fails is in `tests/known_issues/`, and its cause in the README. The earlier groups on lost data and lost histories passed 45 of 45 and 26 of 27 shortly before that commit; `old_coordinators` fails as before.

## Testers

Three testers took the core, the clients and the operator's tools, and five more took the fixes. They wrote 33 scripts; `tests/known_issues/fixed.txt` lists the 30 whose bugs are fixed, and four earlier ones.
The first found no loss in 1.8 million recorded attempts under link faults. **Every tester of fixes found a new bug,** often one that a fix had caused.
No tester has seen the last fixes: 22e08028, ee35cb1b, ddeacf12 and 1da85980. Nor has one tried takeovers of a URL, full stores, private incarnation files or stored evidence of a fork.

## Costs

- Disk format 4. Nodes of 0.4.0 upgrade one at a time. The changelog has the upgrade steps.
- If a whole team is down when all logs restart, all tenants wait for a member or for `recover`.
- With logs in only two availability zones, 40% packet loss stopped commits for 8.3 s (simulated). The new spread guard may cause that. Its test asserted 5 s at first, and is now a known issue.
- The disk mix at 20,000/s is unchanged. In three alternating runs of 25 s on 32 idle cores, 7dbde59d made 6,034-6,161 commits for each server core, and da6e6fec 5,842-6,201. Their writing p99 was 12.7-16.9 and 12.4-21.5 ms.

## Limits of those results

- The spread invariant is [weaker than planned](confined-log-groups.md): no group lies in one availability zone without the coordinators' evidence. It is asserted at recruitment.
- Most new unit tests were not run against the unfixed code; the scripts were. Eleven of 16 new process tests of the clients fail on 0.4.0. The seeded bugs whose text moved were not rerun.
- No second model has reviewed these edits of tests: the order of steps in `TimesOnBothSidesOfLastingStepsAreRestorable`, the seeds of `MtuBlackHoleKnownIssue`, `WitnessLayout.PacketLoss*`, and [the wait in a test of labels](open-leads.md#leads-of-the-testers-of-050).
  A reviewer noted that the allowance for a delayed joiner covers any storage node's lag, and that the seeds no longer check that `backup status` omits a lost window.
- Object Lock, `RAW_ACCESS`, the container image and the Kubernetes changes have not run against the real systems.
- Seeds 1 to 2,000 pass. Of the five failing seeds of 0.4.0, four had three causes in the product, and one a wrong check. Few other seeds ran, on earlier commits: 5000 to 5900 passed, and of 2001 to 2600 one failed in the wait for absent teams, which was changed afterwards.

## Next

1. The open wrong answers above, and a tester for the last fixes.
2. The README's outages: TCP's backoff, recoveries without a fault, one function for what may stop, rebuilds that hold the logs, the backup's rate, expiry at scale, and repair.
