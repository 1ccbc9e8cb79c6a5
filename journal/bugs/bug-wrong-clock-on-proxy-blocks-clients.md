# A wrong clock on the commit proxy's node stopped all commits

- **Found by:** a model that tested the clients. 0.2.0 has it too.
- **Symptom:** With that clock 2 h ahead, clients with credentials of 1 h waited without end, and `status` listed no problem.
- **Cause:** Clients treat a node that refuses them as down. Node credentials last longer, so the controller saw a healthy node and moved no role.
- **Fix:** With TLS, nodes report their wall clocks. One that is over 60 s from the median is unfit for roles other than logs, and `status` names it.
- **Test:** `PlacementTest.RolesThatClientsCallLeaveANodeWithAWrongClock` fails without it; `ClockProblem.*` checks the text. On real processes the write takes 0.1 s.
- **Cost:** One field in a node's report, and one recovery. A smaller offset can still refuse a credential in its last minute.
