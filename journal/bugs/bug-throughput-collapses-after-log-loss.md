# The backlog of a log outage collapsed throughput

- **Found by:** a model that tested leads on the clients (`throughput_collapses_after_log_loss`).
- **Symptom:** with 200,000 waiting transactions and a load below capacity, throughput kept falling after the outage.
- **Cause:** all waiting transactions got a read version at once, and sent their reads. In a collapsed run, a storage node held 48,000 reads,
  which waited 1.6 s on average, and it refused 383,000 reads in the time in which it served 263,000. Each refusal went to the other
  replicas too, and then caused a retry.
- **Fix:** `ReadAdmission` limits the attempts of a client that read from one team, by the latency of the replies. The others wait in the
  client, before they request a read version.
- **Measured:** nine nodes on one core of a busy machine, one run each, in percent of the offered rate 25 to 30 s after the fault.
  A 2 s outage at 80% of capacity: 36 to 46 before, 93 to 105 after. A 5 s outage at 65%: 44 to 58 before, 97 to 104 after.
  30,000 simultaneous transactions that each read 100 kB completed in about 7 s, with three retries before and none after.
- **Tests:** `LogOutageBacklog.ThroughputReturns`, `ReadBacklog.*`, `ReadAdmissionTest.*`.
- **Cost:** a first read of an uncached shard locates it before it requests the read version. A burst above the limit takes more round trips.
  If no replica is reachable, a waiting read fails up to twice as late. Clients of 0.2.0 have no limit, and can still cause the collapse.
