# A controller behind a lossy port ended one generation after another

- **Found by:** a model that tested real processes.
- **Symptom:** With a policer in front of the controller's port, commits stopped for 5 to 15 s, with up to 20 recoveries in 25 s.
- **Cause:** Late heartbeats made healthy logs look silent in turn. The controller's pings use its own connections, which worked, so it never suspected itself.
- **Fix:** A recovering controller resigns if the heartbeats of most other zones are late. Two of them must have resumed, which machines that have failed together do not.
- **Test:** `GrayFailure.ControllerWhoseIncomingConnectionsStall`.
- **Cost:** An election, if a recovery follows a stall of most machines.
