# The drain of a fifth zone erased the dead fourth one

- **Found by:** a model tester, with `drained_zone_erases_dead_zone`.
- **Symptom:** One of four zones was dead. A fifth joined and was drained. After a restart of the controller, `/safe-to-stop` approved a stop as for three zones.
- **Cause:** `record_zones` gave a dead zone's entry to any new zone.
- **Fix:** It does so only while the register lists no more zones than replicas, where the new zone is a replacement and no spare. Otherwise the new zone gets its own entry.
- **Test:** `StopApprovals.DeadFourthZoneCountsAfterTheDrainOfAFifth`, and the script.
- **Cost:** A cluster that replaces a dead spare zone and later shrinks to three zones must drain the dead node before a stop is approved. The refusal names it.
- **Limit:** The register lists twice as many zones as replicas. A new controller knows no further zone that is dead, which matters only after drains from seven or more zones down to three.
