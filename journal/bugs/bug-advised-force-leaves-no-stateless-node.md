# A forced change after a restore left no stateless node

- **Found by:** a model that retested the advice of `status`.
- **Symptom:** The log and storage nodes were restored, and all stateless nodes had seen one later generation. After the advised `force-coordinators`, the recovery
  waited for "a live node that accepts stateless roles", while `status` listed three as up.
- **Cause:** The forced value rejects the timeline of those nodes. The controller admits them only once it has published a view, which needs a stateless node.
- **State:** The wait remains; admitting such nodes earlier was not tried. `status` now names the refused nodes and the remedy: restart them, and start a new node.
  The restart is for coordinators that ran during the restore, because they accept no value that has forked from their view.
- **Tests:** `PartialRestore.StatusNamesTheRefusedStatelessNodesAndTheRemedy`; expected to fail: `RestoreKnownIssue.ForcedChangeWithoutARestoredStatelessNodeNeedsANewOne`.
- **Cost:** None.
