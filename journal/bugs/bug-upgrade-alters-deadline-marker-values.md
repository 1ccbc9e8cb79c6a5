# The upgrade cut 20 bytes from a value that begins with the deadline marker

**Found by** a model that tested upgrades, and did not write the code.

**Cause.** Format 3 read the plain values of earlier formats as if they were escaped.

**Fix.** [Readers add the header](../../docs/design/encoding.md#values). Neither frames nor tables show their format, so a node marks its
logs and engines before it first rewrites its identity. New entries use an escape that format 2 left unused, so one engine can hold both kinds through compactions.

**Rejected.** Rewriting the rows at the first start, as for format 1, reads 400 GB on every node of a stopped cluster. A second fixed marker only moves the bug. The tenant's
expiry state tells the two kinds apart only until its first deadline.

**Tests.** `ValueMigration.PlainValuesWithTheDeadlineMarkerGetOneHeader`, and `test_values_of_format_2_with_the_deadline_marker_stay_whole` on an archive of the real 0.3.0.

**A regression of the fix,** which a model found by returning to 0.4.0: that release accepted the directory, ignored the mark, and stored headers that were then read as plain values.
The disk format is now 4, so it refuses. The upgrade from format 3 also removes any mark; the archive of 0.4.0 tests that.

A second model found two gaps. Logs first took their format from the manifest, so one with a damaged manifest served unescaped values; they now have the mark too. A replacement
node of 0.4.0 misread a marked checkpoint; it is now refused (`CheckpointOfPlainValues.IsRefusedToRelease040`).

**Cost.** Disk format 4, and 16 bytes for each deadline in RocksDB.

**No fix exists** for an engine that 0.4.0 has already opened: such a value and a header of that release are the same bytes in the same tables.
