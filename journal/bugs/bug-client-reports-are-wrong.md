# Small wrong answers and hangs of the client library

**Found by** models that tested the clients, and did not write the code. Each has a cause of its own.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `Healthy` stayed true with every node dead. | It meant that a view had ever arrived. | It is false from a failed check of the view until a node confirms one. | `test_client_status_follows_an_outage` |
| The tenant map showed a locked tenant as unlocked. | A constant | It shows the current state. A lock is not versioned in the map, which the manual says. | `test_tenant_map_shows_a_lock` |
| The read conflict keys omitted pending reads. | A read adds its range with its reply. | The module waits for them. | `test_read_conflict_keys_wait_for_pending_reads` |
| Waiting for the versionstamp in a commit's callback blocked forever. | The commit's future was published first. | With other operations pending, it yields first. | `test_versionstamp_is_ready_in_the_callback_of_its_commit` |
| A cancelled attempt kept its claims for 2 s. | Its command waited for the process's next call. | After `skip_claimed`, the end of an attempt wakes the network thread. | `test_cancellation_releases_claims_without_a_further_call` |
| A million sets with distinct deadlines retried forever. | The request exceeded the frame limit before the proxy counted its mutations. | The client counts them, and reserves memory for the deadlines too. | `Deadline.TooManySetsWithDistinctOnesFailWithoutARequest` |
| A mapped read fetched 128 whole records under any byte limit. | It measured only after the first round. | Rounds grow from one lookup by the measured size, which costs up to two more round trips. | `test_byte_limit_bounds_the_lookups_of_large_records` |
| Containers that shared a cluster file emptied it. | The temporary file was named after the thread id. | A random name | `ReplacedFile.ThatIsSharedIgnoresAWriterWithTheSameThreadId` |
