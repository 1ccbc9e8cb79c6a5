# A loss id that only the forecast listed accepted a later, larger loss

- **Found by:** a model that tested 88cb981 on real processes (2 of 2 runs). `bug-loss-id-outlives-resumed-team.md` had left the case open.
  The model that fixed it found the second symptom.
- **Symptom:** A storage node is down while all logs are replaced. Its teammates fail, the node starts, and `recover --accept-data-loss --without-logs` lists a loss.
  The teammates return, acknowledge a commit and fail again, with no recovery in between. The old id was then accepted, and that commit was lost.
  Even while the teammates stayed down, the logs acknowledged the team's writes without reads after the listing, and the id discarded those too.
- **Cause:** With current logs, an id bounds the loss only through the suspension of its team. A forecast of a running generation listed teams that were not suspended:
  `needs_salvage` requires a stranded or damaged copy, and this one only waited for its logs. The id also named only the generation of a suspension, in which a team can be suspended repeatedly.
- **Fix:** The controller suspends each such team in the register, repeats the forecast, and returns only a list whose teams are all suspended.
  Each suspension within a generation has a random `suspension_id`, which the loss id includes. A returning member ends the suspension as before.
- **Rejected:** The version of the suspension alone, because the register had none at either listing. The last version of the logs, because it advances while the team is down.
  The last reports of the failed members, because only the controller's memory has them, and the salvage must compute the same id.
- **Tests:** `LossForecastOfRunningGeneration.*`; both fail without the fix. On real processes, one run each: before the fix, both listings had one id, which discarded the later commit.
  With it, the write without a read was refused, the old id was refused, and the new one was accepted.
- **Cost:** After such a listing, the team refuses writes until a member follows the logs or the loss is accepted; it served no reads before either. The first listing needs a write of the register,
  and took 2.0 s instead of 1.0 s. One optional field of the register, which a controller of 0.2.0 ignores.
