# The read version balancer redirects a random number of clients

- **Found by:** `ProxyBalance.BusyReadVersionProxiesRedirectTheirExcessClients`, which failed for about one seed in a hundred. It has ten clients for each proxy, and permits 1.15 times the mean share.
- **Wrong guess:** that the noise of a period's 100 requests was the cause. Subtracting half a standard error from the excess gave 1.02 to 1.14 in 16 seeds, and halving the redirected fraction 1.02 to 1.15.
- **Cause:** Each connection had an independent draw, so a proxy with an excess of one client often redirected none or three.
- **Fix:** A credit grows by the redirected fraction for each connection of the period, and each whole credit redirects one. The test is unchanged.

The largest share over the test's seeds 1 to 100, simulated:

| | Median | 90th percentile | Maximum | Failures |
|---|---|---|---|---|
| Independent draws | 1.061 | 1.115 | 1.151 | 1 |
| Credit | 1.047 | 1.075 | 1.086 | 0 |

In a numerical model of 1,000 runs, the draws failed 24 times and the credit twice. Waiting for a significant excess failed 34 times. Naming the proxies below the mean never failed, but needs a new field in two messages.
