# Goals

The state after the first of four landings. No speed goal has been worked on or measured, because known losses remain.
No independent model has yet tried to break any of the changes below.

| Goal | State |
|---|---|
| A resumed log loses no commit | Built, with tests. |
| Only an operator starts a history | **Open.** Written and [reverted](incarnations.md#state-reverted). A clean restart still breaks `drain --zone`. |
| `recover` applies the plan that it showed | Built, with [gaps](recovery-plan.md). 3345a529 replays logs onto damaged copies and checks `recover` in seeds; it is in the history, but not in the tree. |
| Security bugs and hangs | Mostly fixed. An abandoned generation still misses revocations. The client's SIGSEGV has a probable cause, now fixed. |
| No code for running beside 0.2.0 | Mostly deleted; `accepted_loss_version` in read version replies remains. Formats are 3, with fixtures of 0.3.0. |
| Storage engine: 4 times FoundationDB | Not begun. |
| Messages: 300 nodes, 1,000,000/s | Not begun. |
| Availability zones and failure tails | Not begun. |
| Backup | To a directory, with the restore of one tenant, `verify` and retention. Open: the restore of everything, S3, clone, export, import, the figures, and the promise in `docs/guarantees.md`. |
| Portable client | API 800, glibc 2.17, client packages. |
| Expiry, feeds, queues, `tenant status` | Not begun. |
| Build and layout | [Done](build-time.md), except that `cluster_state.h` still reaches 408 objects. `StorageNode` is split, and CI checks the layers. Open: the drain table, renames, separate scenario tests. |
| Manual | README and changelog are short, and the operations page is divided. Open: the glossary, the figures, 25,000 words. |
| The fleet and the independent check | Not begun. |

## Checks that are still owed

- The earlier groups of reproducers, 20,000 fresh seeds and all seeded bugs.
- An independent review of the replaced tests. In 1496ccb9, `SalvageWaitsIfTheNewestCopiesFail*` and five `DamagedSeed` tests inject their fault later than
  before, `IncompleteTeam*` needs a second `recover`, and the staggered restores count only range losses; these may be weaker. The tests of a sole running
  log gained a witness. Two tests of exit handlers expect success instead of 10310, and two OpenSSL fork tests became one.
- Repeated `drain` and `drain --undo` without faults logged four `storage_diverged` warnings, which nobody examined. The audit passed.
- 3345a529 has fixes for the last three losses in the README. It needs new golden bytes, clang-tidy and all tests, and its longer wait in `LogDamage` needs a review.
- **Possible loss:** in the fixture `RestoreWithWitness`, `recover` lost a commit that the restored logs held. It was seen before 1496ccb9, and not rechecked.
- Seed 940005835 still fails. Seed 400 failed in one run at 25c2efc3, where `recover` required the acceptance of a loss; it is not diagnosed.
- After `force-coordinators`, a sole log still decides a recovery. The three misreports of `status` are open.
- The reverted incarnations have further gaps: staggered restores are untested, `Operations.DelayedUndrainDoesNotUndoALaterDrain` failed, a new client
  without the `.incarnation` file has less protection than in 0.3.0, and the replacements of five `ClientOfWaitingHistory*` tests are weaker.
- A backup cannot replace a lost cluster, and an interrupted restore starts again. Backups have no golden bytes, seeded bugs or alert. The new `make run` has not been run.
- No run of the real 0.3.0 client against the new servers is on record, nor a review of the tests that went with the code for 0.2.0.
- The full CI has not passed on this code. Its 2,107 unit tests and seeds 1 to 100 pass.
