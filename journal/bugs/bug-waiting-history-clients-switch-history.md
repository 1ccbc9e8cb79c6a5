# Clients of a waiting history committed in the other history

- **Found by:** a model that tested the fix for [a change of controller during that wait](bug-controller-change-ends-fork-wait.md).
- **Symptom:** Three nodes are restored and serve. The later history lists one of them among its five coordinators, and waits. Its controller restarts. A client
  of the later history that has completed no transaction then reads and commits in the restored one. Stopping the restored nodes lost 72 to 79 commits in 4 of 4 runs.
  A client that had read or committed in the later history got `history_diverged` instead, in one run each.
- **Cause:** The successor publishes no view, so only the restored coordinator sent one. `ViewFollower` adopted any first view, and any other view after a failure.
- **Fix:** Before it follows other coordinators than those of its cluster file, the client calls `ControllerDiscovery::is_contradicted_by_majority()`. It waits if
  a majority of the file's addresses are coordinators of another set that no later epoch has superseded. The check covers the first view of each stream, and the
  rewrite of the file after a query of the coordinators.
- **Tests:** The three `ClientOfWaitingHistory` tests fail without the fix. `SingleHistory.SupersededMajorityDoesNotContradictTheForcedCoordinators` covers the
  exception for a later epoch. On real processes, a new client lost 79 commits without the fix, and committed nothing in 2 of 2 runs with it. A client that had
  committed waited.
- **Regression:** In the first version, two replaced coordinators of five that were cut off blocked new clients whose file listed three. A model that retested it got 0 of 10 commits.
  A majority of the contradicting set must now confirm it (`ReplacedMinorityDoesNotContradictTheCurrentCoordinators`). The client asks all members of that set:
  when it asked only the file's addresses, another model lost 18 of 18 commits with a file of three (`ClientWithThreeOfFiveAddresses*`).
- **Cost:** A client with an outdated cluster file sends one request to each of the file's addresses before it uses a view. If a majority of them is silent, it waits
  0.6 s longer. A client with a current file sends no further request. No format changes.
- **Limits:** If fewer than a majority of the file's addresses answer for the waiting history within 0.6 s, the client cannot distinguish their outage from the remedy that abandons
  it. With three coordinators, of which one is restored, one stopped coordinator suffices. A client that has seen no version then uses the restored history, and keeps
  it after the outage: a restart of all five later nodes lost 91 commits in one run. `ClientOfWaitingHistoryKnownIssue.*` shows the switch. The check also accepts a
  restored history with a later epoch than the waiting one, and clients of 0.2.0 lack it.
