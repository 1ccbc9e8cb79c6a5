# A saturated commit proxy got no second one

- **Found by:** the fleet at 448877ee. After a restart of the whole cluster, a sudden 250,000 transactions/s from 1,984 processes kept one commit proxy for 58 s, at about 15% of the rate.
  The proxy received over 18,000 commits a second, on a machine without idle time.
- **Cause:** The signal was the count of socket reads. A saturated machine reads late, and then gets several requests at once, so the signal fell as the overload grew. One late report also discarded the
  eight consecutive samples that growth needs.
- **Fix:** For both kinds of proxy, a connection counts at least one packet for each transaction, up to 20 a second (`CoalescingCounter`). Commits that a rate quota refuses add nothing to that.
  A low sample ends an excess only if its mean with the next one is low too. By calculation, the fleet's 18,000 commits a second now give six proxies in the first recovery.
- **Rejected:** Refusals and queue lengths also rise with quotas, slow logs and slow storage. A count of all requests would split the batches of a few busy clients.
- **Cost:** A proxy cannot tell a late read from a client's burst. Over 200 connections that together send over 4,000 transactions a second in bursts therefore get a second proxy, even if one is healthy.
  A saturated proxy with fewer connections still depends on its reads and its CPU time.
- **Not shown:** that this was the fleet's only cause, because its packet counts were not kept. The recovery after 7.7 s would have adopted two high samples and added no proxy, so the signal was low then.
  Growth is exempt from the budget of improvements, and 4a4cb4d6 changed only upper bounds and inherited counts. Growth still waits while the larger placement has a higher sum of penalties.
- **On the fleet:** At 6d52eebb, the same restart and load had five commit proxies after 8 s and ten after 20 s. The backlog ended after 16 s, with a p99 of up to 12 s until then.
- **Tests:** `SaturatedProxy.*`, `RoleDemandTest.LateReportsDoNotInterruptASustainedLoad`, `ProxyPackets.*`.
