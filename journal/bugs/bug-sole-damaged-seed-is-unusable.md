# A salvage could not use a sole copy with one damaged block

- **Found by** a model that retested the [verification of seeds](bug-damaged-stranded-copy-seeds-team.md), which caused it.
- **Symptom.** With one replica, 8 damaged bytes and lost logs, `recover` exited 0, and the team stayed unavailable. A second run listed all rows as lost (2 of 2).
  The files stayed in quarantine. A copy whose damage a read or the scrubber had found was as unusable.
- **Cause.** A node described a damaged copy as absent, so no salvage could take its readable ranges.
- **Fix.** The node scans the copy, and [describes its readable ranges](../../docs/design/storage.md#damaged-copies). The salvage lists the others as a loss, or takes them from another copy.
  The node seeds the team with the readable rows only if they include every range that the first entry of the stream restores. So neither a restart nor later damage loses an unlisted range.
- **Tests.** `DamagedSeed.*` runs the salvages on a simulated cluster, and replaces the expected failure, which omitted the acceptance. `DamagedStrandedSeed.NeverOpensAndOffersOnlyItsReadableRanges`
  expected an absent copy, and now expects that the damaged row is not offered. On real processes, 200 of 200 sampled rows are readable with one replica, and with three copies
  that are damaged at different offsets (one run each).
- **Cost.** One field in `CopyDescription`. A damaged copy without a following teammate is scanned once, which delays its next verification. Each attempt to seed a team from it scans it again,
  and the conversion rewrites all rows, which needs space for a second copy.
- **Limits.** `recover` lists the rows of a damaged copy as lost if its [disk lacks space](bug-damaged-seed-without-space.md), if the engine does not open, if its private keys are unreadable, if it has
  over 1,000 unreadable ranges, or if its node is in no team. Each seed whose damage was unknown costs one more `recover`. An older distributor does not prefer the intact one of two equal copies.
