# A node that all commits passed was declared silent

- **Found by:** a model that read the failure detector for the cause of the fleet's recovery for a silent resolver. That resolver shared the sequencer's node, and a fault names the resolver first.
- **Cause:** A link check needs one unanswered ping between two roles. It then counted every node as silent that the controller had not reached, even if that ping concerned another node or only a read version proxy.
  Two lost packets on a busy machine thus sufficed to end a generation whose commits never stopped.
- **Fix:** While all links between the sequencer, resolvers, commit proxies and logs work, none of their nodes that a peer has reached is silent (`excuse_reached_nodes()`).
- **Cost:** If such a node stays cut off from the controller, the recovery begins after 1 s without a heartbeat, as it does without the second fault. Commits continue until then.
- **Not shown:** that this was the fleet's cause, because that run's events were not kept. A machine that is paused, or whose packets all queue, for longer than the failure timeout is still replaced, by design.
- **Test:** `LostControllerPing.*`; each has one recovery without the fix.
