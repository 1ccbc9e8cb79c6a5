# RocksDB decompressed a copy that its conversion was shrinking

- **Found by:** a model that ran `conversion_inflates_compressed_copy` with a copy of 0.3.0. One run paused with "the conversion needs 1400 MiB of free disk space", and another had not finished after 90 s.
- **Cause:** the last level was compressed only while the tables exceeded 40 batches. Once a conversion had dropped enough of them, compactions wrote the rest uncompressed, and so kept RocksDB at that size
  while the native engine grew. Compression was also off from each opening until the first step of maintenance. Moves and clears could refill their space in the same way.
- **Fix:** tables that compress by 1.15 or more keep the compression on at any size, and it is set together with the start of compactions.
- **Tests:** without the fix, `CompressedRocksDbCopy.DoesNotInflateOnceItsConversionHasShrunkIt` has 5.7 MB of tables instead of under 3.9, and
  `RocksDbCompaction.FirstCompactionsAfterAnOpeningKeepTheCompression` 25 MB instead of under 10. An earlier form of the first test ended in the same pause.
- **Cost:** a RocksDB copy that has once been large keeps decompressing its reads. Not measured.

## It was no regression

The script's pause did not repeat in two runs of the unfixed code: it needs a compaction of the last level during the conversion, and the script writes nothing then. That this defect caused that one pause is therefore an inference.
The other failure is the script's limit of 90 s. With 400 s, and side by side on four cores of a machine with a load average above 100, 1ec541d2 converted in 197 s and 69157a11 in 201 s. Both ended at 1,319 MiB without a pause. With the fix, a later run alone took 165 s.

Overwrites still take space in the upper levels of both engines, so a conversion with little room above its documented need can wait for space.
