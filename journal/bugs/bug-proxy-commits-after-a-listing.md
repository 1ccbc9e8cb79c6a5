# A commit proxy accepted a write after `recover` had listed its team

- **Found by** a model that read the code. `DelayedSuspension.ListedTeamTakesNoCommit` confirmed it.
- **Symptom.** The listed id also accepted the loss of a commit that began after the listing.
- **Cause.** The controller listed the loss once the register had the suspension, but proxies learn of it by the view.
- **Fix.** The controller plans only after the node of each commit proxy has reported the current view.
- **Wrong guesses.** A constant delay of the link hid the race, because the plan's own requests to that node took as long. Breaking the node's session only caused
  a recovery. The test delays the one view.
