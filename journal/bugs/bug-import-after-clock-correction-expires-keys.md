# An import after a correction of the clocks shortened deadlines

- **Found by:** a model that tested the code.
- **Symptom:** In the minute after the clocks had returned from an accepted step of two days, an import gave every key a deadline two days early.
- **Cause:** The conversion of deadlines used the stored offset, which the clocks no longer had.
- **Fix:** The command has the clocks measured. While they disagree, it takes the smaller offset for the destination and the larger for the source, so a deadline can only be late.
- **Tests:** `ImportWithWrongClocks.DirectlyAfterACorrectionShortensNoDeadline`.
- **Cost:** One reading of the clocks for each restore or export.
