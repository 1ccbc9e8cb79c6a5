# Three spellings of one zone held all replicas

- **Found by:** a model that tested real processes.
- **Symptom:** Nodes with the zones `db1`, `DB1` and `db1` plus a carriage return formed a `fully replicated` cluster.
- **Cause:** Labels were compared as bytes.
- **Fix:** Every comparison of labels ignores ASCII case, and leading and trailing spaces and control characters (`protocol/zone_label.h`). A refusal of such names would have kept
  existing directories from starting.
- **Failed try:** The server first normalized its own labels. A model that tested a rolling upgrade showed that a controller of 0.4.0 then took `rack-a` and `Rack-A` for two zones,
  and put two logs on one machine.
- **Tests:** `PlacementTest.SpellingsOfOneZoneHoldOneLog` and `AvailabilityZones.SpellingsOfOneLabelNameOneFailureDomain`.
- **Cost:** Distinct machines whose zones differ only in case become one zone, so they need new names before the upgrade.
