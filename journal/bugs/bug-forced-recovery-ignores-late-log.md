# A forced recovery ignored a newer log that returned during the recruitment

- **Found by** a testing model, as a lead. A scenario then reproduced it.
- **Symptom.** A forced recovery from one old log waited for a third zone. The node with the current log returned and provided that zone, and
  the commits in its log were gone from the database.
- **Cause.** A forced recovery kept the version that it had chosen before the recruitment.
- **Fix.** Before it publishes, it checks the fence replies again, and starts a new attempt if a group can supply a later version.
- **Test.** `RestartedLogs.ForcedRecoveryUsesANewerLogThatReturnsDuringTheRecruitment`.
- **Cost.** A forced recovery takes 150 ms longer.
