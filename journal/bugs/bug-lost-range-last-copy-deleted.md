# A returning node deleted the last copy of an emptied range

- **Found by:** a model that tested leads on the operator's tools (`lost_range_last_copy_deleted`).
- **Symptom:** a range left a team while one member was down, and a salvage then emptied it. The member returned and deleted its rows.
- **Cause:** the new owner confirmed its empty range as a copy.
- **Fix:** a confirmation proves nothing for rows from before a salvage that may have abandoned a team. A copy with such rows is
  quarantined instead of deleted. A member quarantines a checkpoint before it deletes them, and stops before its stream empties the range.
- **Test:** `LastCopy.TrimmedCopyOfALostRangeIsQuarantined`, `LastCopy.ReplayedMoveOfALostRangeQuarantinesItsRows` and
  `RowsDroppedBeforeASalvage.AreKeptByAFormerMember` failed before the fix.
- **Cost:** a node that was down during such a salvage may quarantine rows that were redundant.
