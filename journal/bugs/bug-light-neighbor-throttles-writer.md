# A neighbor with 50 commits a second throttled a writer

- **Found by:** a model that tested the limits (`light_neighbor_throttles_writer`).
- **Symptom:** The writer kept 75% of its rate on an idle machine, and 34% on a loaded one.
- **Cause:** Its credit was what storage applied in 10 ms, so it grew only while a whole cycle took less. A log of the proxy showed cycles of 3 to 18 ms, mostly the commit itself, and a credit that stayed at its base.
- **Fix:** The time is two commit latencies plus 10 ms, and at most 62 ms. At a load average near 100, the script then had 92 and 90%. Three alternating pairs had 37, 11 and 33% before, and 103, 68 and 210% after; the rate alone varied threefold. No run had an idle machine.
- **Test:** `QueuePolicyTest.WriterOfSmallCommitsYieldsInProportionToItsNeighbors`.
- **Cost:** A light neighbor shares the commit latency of the writer's full load. In those pairs its p50 was 19, 21 and 28 ms before, and 30, 42 and 14 ms after. Busy neighbors keep their protection, and commits of 16 KiB or more keep their pause beside any neighbor.
