# Two coordinators on old disks adopted from each other

- **Found by** reading; the documents stated it as a limit. A model that tested logs and recovery showed it on real processes.
- **Symptom.** Three of five nodes published a generation and committed. Two of them returned on old disks, with the two that had been
  down. The cluster continued from the earlier generation, and the commits were gone.
- **Cause.** An adoption counted peers that had restarted and had not caught up themselves.
- **Fix.** A peer reports whether it has caught up. An adoption needs enough such peers, or else an answer from every peer. `status` names
  `force-coordinators`, also while the generation still commits.
- **Tests.** `RestartedCoordinators.TwoOldDisksWaitForTheLastPeer`; `LostCoordinator.*` for the remedy. Every seed checks the rule at each vote.
- **Cost.** If one of five coordinators is lost and two others restart before it is replaced, the register needs the command. One new
  field; a peer of 0.2.0 lacks it, and counts as not caught up.
