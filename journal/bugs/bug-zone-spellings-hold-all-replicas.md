# Three spellings of one zone held all replicas

- **Found by:** a model that tested real processes.
- **Symptom:** Nodes with the zones `db1`, `DB1` and `db1` plus a carriage return formed a `fully replicated` cluster.
- **Cause:** Labels were compared as bytes.
- **Fix:** A server trims both labels and converts them to lower case. Placement, `drain` and `maintenance` compare labels in the same way, for operators and for nodes of earlier releases.
  A refusal of such names would have kept existing directories from starting.
- **Tests:** `PlacementTest.SpellingsOfOneZoneHoldOneLog` and `test_directory_restarts_with_normalized_labels`.
- **Cost:** Distinct machines whose zones differ only in case become one zone, so they need new names before the upgrade.
