# A recovery discarded the replies of current logs that returned late

- **Found by** a model that tested the core, and did not write the code.
- **Symptom.** A log that had resumed from a snapshot decided the recovery version. The two current logs then returned and were even recruited,
  but an acknowledged commit was gone.
- **Cause.** The recovery chose again before the recruitment, but kept its first choice if the second one failed.
- **Fix.** That failure now ends the attempt, and every recovery checks the replies once more before it publishes. A log is asked again as soon as
  its node registers.
- **Tests.** `ResumedLogMachine.EvidenceDuringTheRecruitmentEndsTheAttempt` fails without the fix. `LogsThatReturnBeforeTheRecruitmentCount` repeats the
  symptom, but passes with the fix in `bug-survivor-hides-resumed-log.md` alone.
- **Cost.** One more attempt in that case.
