# A node that left its team logged `storage_diverged`

- **Found by** a model that repeated `drain` and `drain --undo` under load, without faults. The audit passed.
- **Cause.** No replica diverged. A node that leaves its team stops its copy unless others confirm theirs first, and that stop used the error `history_diverged`.
  The message was "the node has left its team".
- **Fix.** The stop has its own error, and the event `storage_stopped` with the severity `info`.
- **Test.** `DrainEvents.NodeThatLeavesItsTeamReportsNoDivergence` fails without the fix. It also compares all replicas, which were equal before the fix too.
