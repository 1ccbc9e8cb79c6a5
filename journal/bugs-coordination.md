# Bugs in the coordinators, the node and the command line

## A change of the coordinators made the register unusable

- **Symptom.** Simulator seed 10523: two of five coordinators failed for good. Recovery worked, but from the next change
  of the coordinators on, every claim failed with "needs the state of 3 other coordinators to vote, but 2 answered".
- **Root cause.** The new set had exactly a majority running. Members adopt from `n - majority + 1` peers before they
  vote in a set, so none could. The joint value had already been stored, and it made every later claim need that set.
- **Fix.** The new set must accept the current value before the joint value is written.
- **Regression test.** `Register.ChangeToASetThatCannotVoteLeavesTheRegisterUsable`. The randomized register test had
  missed it because it healed every fault before it checked liveness; it now ends with permanent failures.

## Discovery ignored a coordinator that had rebooted

- **Symptom.** Simulator seed 1090692: a client's outage exceeded 5 s, 1.5 s of it in one search for the controller.
- **Root cause.** The client's idle connection to one coordinator predated that machine's reboot. The request failed at
  once, and the search then waited for a dead coordinator to complete its majority.
- **Fix.** A request that loses its connection is sent once more.
- **Regression test.** `Election.DiscoveryRetriesAConnectionFromBeforeAReboot`.

## The environment overrode `--cluster-file` and `--credential`

- **Symptom.** In a manual check, `cirruskv tenant list --credential` succeeded with a revoked, read-only credential.
- **Root cause.** CLI11 applies `envname()` to subcommands that were not selected. The `tenant` subcommands share one
  options struct, so a sibling's environment value replaced the explicit one. The command had used the administrator's
  credential; with two clusters it would have acted on the wrong one.
- **Fix.** The environment is read once, as the default value.
- **Regression test.** `test_cluster_file_option_overrides_the_environment`.

## A snapshot with duplicate tenants was accepted

- **Symptom.** `message_fuzzer`: a decoded `Metadata` was encoded to bytes that did not decode.
- **Root cause.** Two tenants with one name or id left the two tenant indexes with different sizes.
- **Fix.** Decoding fails on a duplicate.
- **Regression test.** The round-trip check of `message_fuzzer`.

## `create` returned before the cluster was available

- **Symptom.** On a loaded machine, `test_init_leads_to_a_secure_cluster` found `available` false after `create`.
- **Root cause.** The command ended with the register's first write, before the first recovery and the first team.
- **Fix.** It waits for availability, up to its timeout, and otherwise prints what is missing.
- **Regression test.** The same test, unchanged.

## A coordinator that missed a change could never vote

- **Symptom.** Nothing commits again. Seeds 5113840, 5131475, 5180921 and 5227227 at 4bebc6d; 4095198 and 4185605 at bf5d94e.
- **Root cause.** Adoption was per set. A member was partitioned while the set changed. Then two of five members, or one
  of three, were lost, which left it too few peers. It had never restarted, but the error said "is new to this set or has
  restarted", so 4095198 had been filed as a third failure beyond the budget.
- **Fix.** A node catches up once per start, for every later set; see `coordinators.md`. Non-members do so too, and a
  node that has just drawn its id has nothing to catch up on. The independent audit checked the argument, and added that
  a damaged node must be no source until it is caught up.
- **Regression tests.** `MissedChange.*`, and for safety `Register.AdoptionFromAnEarlierSetAllowsNoVoteInALaterOne`.

## An empty node could not join during a change of the coordinators

- **Symptom.** Seed 4094684 at bf5d94e: on three machines, a wiped node never registered, and the recovery waited for logs
  in three zones. The first guess, a stale cluster file, was wrong.
- **Root cause.** A deadlock. A node joined only on a confirmed membership, and a joint value confirms none. The next write
  would finish the change, but that write is the recovery's publication, which needed the node.
- **Fix.** Joining needs only the instance id from a majority.
- **Regression test.** `Register.EmptyNodeJoinsDuringAnUnfinishedChange`.

## An older view lifted a revocation

Found by the independent audit. A node replaced its list of revoked credentials with that of each view, and the first view
after a restart may come from a deposed controller. The node now keeps the union.

## A biased search for further outages

A temporary fault mix drew mostly wipes, machine replacements and partitions, aimed half of them at coordinators, triggered
on changes of the set, and ran without workloads in 85% of the seeds. A first, milder mix found nothing in 1,000 seeds, probably
because restarts used up the budget for two lost zones; the second left restarts out of 60% of the seeds.

| Code | Seeds | Permanent outages |
|---|---|---|
| Before the fixes (fda2d46) | Stopped after seed 404 | 3 |
| After them (981f217) | 7,633 | 0 |
| b4b4cfc, with drains added to the mix | 4,705 | 1 |
| 64fb843, without drains | 4,020 | 0 |

In the one outage, a drain removed a coordinator while its replacement was cut off, and two of the remaining four were lost. That
is the documented limit of draining without a replacement. Ten more seeds of that run failed the count of coordinators; in
the seven that were examined, the check had counted drained zones. Four seeds of these runs failed checks of shard moves: three
for a refused page, which that check now tolerates, and one whose large writes timed out.

## Full replication with a coordinator still to be added

**Symptom.** In the history test (seed 402, six nodes, extended faults) two nodes were paused for 68 s, and the set shrank to four coordinators.
Status reported full replication 0.15 s after their return. The test then wiped two coordinators, which left no majority.

**Root cause.** Status checked that the coordinators were alive, and not that there were as many as the live zones allow.

**Fix.** The controller reports the size of the set that it plans, and a smaller set is not fully replicated.

**Test.** `Operations.FullReplicationAwaitsTheCoordinatorsOfNewZones`.

## Forced coordinators did not find themselves

**Symptom.** All three coordinators were moved to new addresses. `force-coordinators` succeeded, and no controller was elected.

**Root cause.** A node learned of new coordinators only from those in its cluster file, and none of them was left.

**Fix.** A node also asks its own replica once that has accepted another membership. Asking it from the start was rejected on paper: the
old disk of a sole coordinator would confirm its own membership, whatever the cluster file says.

**Test.** `test_all_coordinators_move_at_once`.
