# A seed without its first entry counted as the newest copy

- **Found by:** a model that retested the salvage.
- **Symptom:** An operator accepts an old copy, all nodes fail within about 1 s, and the logs are lost. The second salvage removed 8 later tenants without listing them,
  with their rows on a healthy team, and restored 8 deleted ones.
- **Cause:** The seed durably stores the position just before its new team's first entry. That entry corrects its ranges and tenants, and is at first only in the logs.
  The salvage took the position for the version of the rows. Teammates that had copied the seed had the same marker.
- **Fix:** The team records the version and the fork tenant number that the salvage found for the copy. The [marker](../../docs/design/storage.md#bootstrap-replicas), and so each
  checkpoint, keeps them until the entry is durable, even if a recovery skips the entry. The next salvage and its forecast use them.
  The source's own position would not do: a copy that was ahead of the logs would count as abandoned in the next salvage.
- **Tests:** `LogLossAfterSalvage.DoesNotDecideTheTenantsOfTheNextSalvage` and `PassesItsRowVersionToTeammates` fail without the fix. `SeedVersions.*` and four cases of
  `SalvageTest` cover a skipped entry, a second seeding and an abandoned history. On real processes, all 17 tenants remain and no deleted one returns (three runs with a stranded seed, one with a former copy).
- **Cost:** Two fields in `Team`, and one each in the marker and in `CopyDescription`.
- **Limits:** An older storage node, or an older distributor in the second salvage, ignores the fields. If an older distributor planned the first salvage, the rows count as exact at `seed_version`.
  From reading: a seed with no version in common with the current history ranks below rows that another seed has durably dropped. That range is listed as a loss.
