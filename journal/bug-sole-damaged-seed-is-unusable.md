# A salvage cannot use a sole copy with one damaged block (open)

- **Found by** a model that retested the [verification of seeds](bug-damaged-stranded-copy-seeds-team.md), which caused it.
- **Symptom.** With one replica, 8 damaged bytes and lost logs, `recover` exits 0, and the team stays unavailable. A second run lists all rows as lost (2 of 2).
  The files stay in quarantine. Before that verification, the team served until its next restart.
- **Cause.** A seed is verified as a whole, and no salvage takes only the readable ranges of a copy.
- **Why the verification stays.** Without it, the team acknowledges commits that it later loses, also with three replicas of which two are intact.
- **Fix.** None was tried. The salvage could list the damaged ranges as a loss, and seed the team with the others.
- **Test.** `DamagedSeedKnownIssue.SoleDamagedCopyServesNoIntactRow` is the expected failure.
