# Mapped range reads and `first_in_batch`

## Mapped reads

FoundationDB's storage server makes the lookups, and asks other servers for the rows that it lacks. Here a storage node serves only its own shards, and a credential is checked
for each request. So the client makes them: it reads the index, and then 128 ranges at a time. That costs a second round trip, and was not timed. A lookup on the storage node was not built.

The first idea was to compose public calls of `Transaction`. A commit that the application starts before the result would then have failed with `used_during_commit`, and the
lookups would have seen later writes. They therefore run inside one read of the attempt, with one snapshot of its writes.

`tests/bindings/test_mapped_ranges.py` also ran against FoundationDB 7.3.79, without the test of a single key, whose result has no documented C layout there.

| Case | FoundationDB | CirrusKV |
|---|---|---|
| Limits, direction, conflicts, the five bad mappers, and rows with null, bytes, strings, small integers, floats, booleans or versionstamps | The same results and error codes | |
| Rows that also have long integers, a UUID and a nested tuple | 2041 or 2042 | Mapped |
| A mapped range that the transaction has written | 2039 | It includes the write |

## `first_in_batch`

FoundationDB ends the current batch when such a commit arrives. That would let one tenant shorten every other tenant's batches. Here a second such commit skips its turn, and only its
tenant waits. Scheduling a new turn for it would have let the lowest tenant id win every tie, so a skipped turn keeps its rank. The binding test passes on FoundationDB too.
