# Nodes behind a cut link follow no controller

- **Found by:** a model that tested the [approvals of stops](bug-approved-stop-ends-service.md) (`approved_stop_beside_cut_link_ends_service`). The bug is older than that fix.
- **Symptom:** Four machines, a cut link between two of them, and the stop of the controller's: nothing committed for as long as the cut lasted.
- **Cause:** The fourth machine won each election. The ends of the cut each heard two of four coordinators, so they never registered, and the controller found no log nodes.
- **Fix:** After half a lease without a majority for one nominee, a node follows any elected one. The register gives safety, and the election only liveness.
- **Test:** `StopApprovals.ControllerStopsBesideACutLink`.
