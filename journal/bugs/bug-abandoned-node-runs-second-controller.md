# A node of an abandoned epoch ran a second controller, and did not exit

- **Found by** a model that fixed the adoption of abandoned epochs, in the simulator.
- **Symptom.** The restored cluster's logs were fenced again and again, for as long as that node ran.
- **Cause.** The abandoned set elected the node. Its controller dropped the abandoned value and claimed the restored register, but no other node
  registered with it. Only a controller with a view made a refusal final, and this one never had a view.
- **Fix.** Without a view, the refusal is final if the coordinators that have caught up show that the epoch is abandoned.
- **Test.** `AbandonedEpoch.NodeThatRunsItsOwnControllerExits` fails without the fix.
- **Cost.** A controller without a view also surveys the coordinators of a refused node.
- **Limit.** If the node wins the restored cluster's election and its claim fails, the cluster waits 20 s for its resignation.
