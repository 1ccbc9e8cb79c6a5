# A member that repeated its work or kept falling behind counted as healthy

- **Found by:** a model that fixed [the detection of stalls](bug-stalled-member-counts-as-healthy.md), from reading.
- **Symptom:** these members were never replaced, beside an idle spare: one that flushed a little between restarts, one whose lag kept growing,
  and a joiner whose copy always ended in a restart, a connection reset or a failed verification.
- **Cause:** any flush, any chunk, and 60 s of uptime in a rebuild each reset the measurement.
- **Fix:** only net progress counts.
  - A restart loop ends once the team's version at the last restart is durable. Uptime still ends it, for long rebuilds and replays, but the required uptime doubles each time.
  - The flush of a lagging member lowers its stall only by the duration of the flushed versions.
  - `RebuildProgress` counts each offset of the copy, and the verification, in at most three attempts. That alone missed attempts of slowly growing length
    (one of three seeds), so an attempt that has stalled covers twice its length.
- **Test:** five scenarios of `StalledMember` fail without the fix: `RestartLoopWithFlushesEndsInAReplacement`, `MemberWithAGrowingLagIsReplaced` and
  `JoinerThat{RestartsBeforeEachCompletion,RepeatsTheSameChunks,FailsEachVerification}IsReplaced`. `MemberThatCatchesUpAfterEachRestartStays` is the control.
- **Cost:** no format changes. A member that falls 60 s behind a teammate can be replaced. The required uptime is at most 32 minutes, so rarer restarts are no loop.
