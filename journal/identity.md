# Identity of nodes and clusters

Three defects of 0.1.0 had one cause: an identifier was trusted without a check of who presented it.

| Action | Result in 0.1.0 |
|---|---|
| Copies of three data directories start on other ports | They follow their registers to the original cluster and replace its sessions. After their deletion no key is readable. |
| A cluster is wiped and created again under a client | The client's handle of one tenant reads and clears another. |
| A coordinator misses one write, and the two other zones are lost | `status` said `fully replicated`, and no command reached the data. |

## Copies

| Option | Verdict |
|---|---|
| The controller refuses a second address while the first has a live session | Rejected on paper. A paused original, or a new controller, lets the copy in, and the copy's coordinator runs before it registers. |
| Bind the directory to its inode, device or `/etc/machine-id` | Rejected on paper. A cloned virtual machine keeps all three, while a restored disk and a rescheduled container, which must work, change them. |
| A token that changes with each start | Rejected on paper. The first process to start wins, and that may be the copy. An old disk looks the same as a copy. |
| Record every node's address in the register | It would work, but each added node is a write, and a view to every node. |
| Bind the directory to its public address | Chosen. It needs no network, so the state of the original does not matter. The register lists only the nodes that have moved. |

The address alone misses a cloned machine with the same `--public-address`. Nobody can reach such a clone, but it could
register, report durable versions that let the logs be trimmed, and win the election, and its calls to "its" address stay
within the process. Having the node connect to its own address fails both ways: Debian maps the host name to `127.0.1.1`, and
many NATs do not route a host to its own public address. Having the controller connect to every registering node would add a
TLS handshake for each node to every failover. So a coordinator connects once for each start, and the controller only when a
boot id changes. A sole coordinator has no peer, so its clone is not detected.

Designing the move exposed a hole that no test had reached. `QuorumCounter` counted by node id, so in a joint write the vote of
X at its new address also counted in the old set. With the original still running, {X', Z} and {X, Y} were two disjoint
majorities of {X, Y, Z}. Voters, and the sets that a replica has adopted, now differ by address too.

Format 1 directories have no address, and 0.1.0 documented that another address is fine. Taking the address from the
directory's register fails for storage nodes, which it does not list, and for nodes that have moved since. Counting the first
start as a move needs no mechanism of its own.

## Recreation

An instance id in the client's view would not be enough: the client ignores views with lower ids, and old nodes talk to the
coordinators without one. An old node's higher stamps would win a survey of the register. An instance id in the hello is not
enough either, because both ends of a connection may learn their instance after it has opened. Closing such connections would
fail the `create` request itself. A separate frame, with a comparison for each request, covers every order.

The refusal is retryable, since a stale address may lead to another instance while the client's own still runs. Only a majority
of the coordinators makes the error permanent. The client does not follow to the new instance: a watch or an unresolved commit
cannot be carried over, and an application should learn that all of its data is gone.

A new process with an old tenant credential connects, if the authority was kept, so tenant ids derive from the instance id.
The first test of that failed for the tenant `default`, which the team planner still numbered from the metadata's counter.

## Stale coordinators

Resending the write fails if the member has promised a rival's higher ballot, and adoption needs more peers than may be left.
A view holds a value that a majority has accepted, and reaches every node anyway, so members learn from it.

Every node also keeps that value, in its identity file, which it already rewrote for each generation. Keeping it in the register
file would not work: a forced stale value has the highest stamp, and the next adoption would overwrite the last good copy.

The audit of `fully replicated` found these other untrue cases:

| Case | Now |
|---|---|
| A restarted coordinator cannot vote yet | Not fully replicated |
| Coordinators share a zone, from creation or a restart with another `--zone` | The same, and the controller spreads them; it never did |
| The report is a deposed controller's | It needs a read version |
| The controller's teams predate the generation | It needs the metadata position |
| A replica's process is exiting after SIGTERM | That replica does not count |

The report can still be up to one heartbeat timeout old, and cannot know of damage that nothing has read.
