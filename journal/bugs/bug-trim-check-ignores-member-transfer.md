# The trim check rejects a valid trim after a member transfer (simulator only)

- **Found by** a model that ran fresh simulator seeds: 920003795 on a790f43.
- **Symptom.** `storage: m2n0 trims through version 71945142, which 1 members of team 3 have`.
- **Cause.** The check was wrong, not the product. All shards of team 3 had been swapped to team 4. Team 3 then released an absent member and transferred
  another to team 4, which left one unreleased member, durable at version 72917129. Team 4 had the other copies: three ready members at the time of the trim.
  The check required two members of team 3, because it counted the released member in the team's size and ignored the destination.
- **Fix.** `StorageInvariants` also accepts a trim that every unreleased member left by a member transfer has retained. This ends at the commit version
  of the delta that raises their count again. A release without a transfer still needs a majority. The destination's trims are checked as before, and
  `CopyInvariants` checks the copies of both teams at the transfer and at the end of each move.
- **Test.** The seed fails with the old check and passes with the new one on the same product code. With the new check, the first failing seed is 1 for the seeded bug
  `trim_to_the_fastest_member` and 11 for `trim_to_a_single_copy`.
- **Follow-up.** The first version of this exemption was [too loose](bug-trim-check-trusts-proposals.md).
