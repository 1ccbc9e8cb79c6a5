# One read error made a size estimate scan its range

**Found by** a model that tested leads on storage, and did not write the code.

**Symptom.** After one `EIO` on an index block, a request for split points read 500 MB in one disk job.

**Cause.** `count_file_bytes` returned 0 after an error, and small ranges are measured by a scan.

**Fix.** A bound that cannot be located counts as the bound of its table. Samples skip the rows of other ranges, so no tenant
is charged for them. On real processes, the node then read 8 MB.

**Test.** `SizeEstimate.ReadErrorCausesNoScanAndAddsNoRowsOfOtherRanges`.

**Cost.** One shard size can be too large by a table.
