# A failed replay resets the attempts of a rebuild

- **Found by:** `StalledMember.JoinerThatFailsEachVerificationIsReplaced`, which once needed 126 s of its 120.
- **Cause:** Once each source had failed, the joiner opened an empty copy to replay the logs. That ended the rebuild's `RebuildProgress`, although the logs refused the first read.
  So five failed checkpoints counted as progress instead of three.
- **Fix:** If a copy is trimmed at the version at which it opened, the next rebuild inherits the failed attempts.
- **Result:** In the seeds 1 to 60, the replacement was ready after 85 to 106 simulated seconds, from 107 to 120. The test is unchanged.
- **Test:** `StalledMember.FailedReplayDoesNotResetTheFailedVerifications`.
