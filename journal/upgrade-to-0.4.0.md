# All nodes restart together for 0.4.0

## Problem

A quarter of the bug files concerned nodes of 0.2.0 beside newer ones, which the simulator cannot run. Explicit incarnations would have needed more such code.
Clients of 0.3.0 and all stored data had to keep working.

## Decision

| Option | Verdict |
|---|---|
| Servers announce only wire version 3 | That refuses the clients of 0.3.0 too. |
| The controller refuses old registrations | Old coordinators and logs would still vote and answer. |
| Every process announces 2 to 3, and a node requires 3 of each server and of each peer that declares itself a node | Chosen (`rpc/wire_compatibility.h`). |

The messages of the old `create`, `force-coordinators` and `recover` are refused by name before the handler lookup. A deleted handler would give the retryable `unknown_service`.

A wrong guess: that an old node would log the refusal that it receives. It does not, so only the new node's log names the cause.

The earlier fixtures need `force-coordinators`, because their ports vary. The history fixture has fixed addresses, so it alone tests an unattended upgrade.
`test_upgrade.py` ran the real 0.3.0: both client libraries committed through the upgrade, with and without TLS, and passed the audit.

`ReadVersionReply::accepted_loss_version` only made up for views from nodes of 0.2.0. Clients of 0.3.0 take the field as optional, and make the same
comparison with `skipped_versions` of their view, so it is deleted, with the test that imitated such a view.

## Code for 0.2.0 that is still to delete

- `NodeIdentity::is_retired` and `RecruitLogRequest::is_node_undrained`, with `Drain.RetiredNodeRefusesALogAfterARestartWithoutAView`.
- The branches for an absent `ControllerStatus::time`.
- The request variant behind `CopyIsOfferedToADistributorThatListsNoLoss`, and the second proof of a salvage in storage.
