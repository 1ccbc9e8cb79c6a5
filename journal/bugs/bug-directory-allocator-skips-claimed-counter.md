# The directory allocator skipped a claimed counter

- **Found by:** a model that read the claims of 0.5.0. The test below reproduces it on real processes.
- **Symptom:** a transaction set `skip_claimed`, created a directory, and only then read its queue. Beside a second one, it allocated from a former window, whose prefixes may be in use.
  By the bindings' code, their own checks then raise an error, so no prefix is shared. No item is delivered twice, because every returned row gets a read conflict. The queue's read claimed nothing.
- **Cause:** the first snapshot range read defines the queue, and that was the allocator's read of its counters.
- **Fix:** the bound of that read names the prefix of the layer's metadata, also for a partition. No range below that prefix becomes the queue or skips a row.
- **Rejected:** requiring the queue's read to be the first read after the option. A program that opens an existing directory in between would lose its claims.
- **Test:** `test_directory_creation_before_the_read_claims_no_metadata`.
- **Cost:** the client knows the key layout of the directory layer. Any other library's snapshot range read still becomes the queue if it comes first, as the manual says.
