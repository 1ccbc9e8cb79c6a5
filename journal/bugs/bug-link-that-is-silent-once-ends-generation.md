# A link that was silent once ended a generation

- **Found by:** the [fleet](../where-the-time-goes.md#third-run-commit-448877ee), twice in 16 minutes of load. The failure timeouts were 330 and 424 ms, every link worked 54 ms after the verdict, and each recovery took 0.33 s.
- **Cause:** The timeout follows the round trips of the controller's own probes. On a noisy network, one of the many links between roles exceeds it now and then.
- **Fix:** If every node answers the controller and the timeout exceeds twice its minimum, the check is repeated before the verdict. That happens once in 10 s, so a lossy link is still replaced.
- **Not done:** a second check on a quiet network. A recovery is cheaper than the wait there, and `FailureDetection.CutOrSlowLinkCostsNoMoreThanAPause` requires 250 ms.
- **Cost:** On a noisy network, a cut link between two roles stops commits for 0.18 to 0.68 s longer. A silent node, and so the loss of an availability zone, gets no second check.
- **Tests:** `NoisyNetwork.*`; two fail without the fix. The fix has not run on the fleet.

## A regression of the second check

Seed 1148 at 7b1524f3 stopped commits for over 5 s. A log was cut off from three stateless machines, and the only read version proxy moved among them. The second check delayed the first of
those moves, and so the recovery that follows a useless one. A move is cheap, so only links that need a recovery now get a second check; that seed's gap is 3.6 s.
`NoisyNetwork.CutOffReadVersionProxyMovesAfterTheFirstCheck` covers it.
