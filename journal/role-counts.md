# Role counts that follow the load

## Problem

The counts followed the storage nodes: 300 got five log groups, three commit proxies and six read version proxies at any load. In the local fleet those roles took 6.7 of 11.5 cores, and a commit
[waited for the slowest of 15 logs](commit-fan-out.md). Five groups had been needed to feed 288 subscribers, before [streams paused](paused-streams.md).

## Which counts suit the local fleet

`benchmarks/local_fleet.py --rate 25000 75000` with configured counts, on an idle 32-core machine, in one run each. The runs with two groups, and with three read version proxies, are omitted:
their machine waited ten times as long for its host's cores.

| Groups, commit proxies, read version proxies | Server cores; logs, stateless | Read-only p50, p99 (ms) | Writing | Server cores at 75,000/s |
|---|---|---|---|---|
| 5, 3, 6 | 11.6; 3.4, 3.1 | 2.8, 20 | 12.3, 41 | 14.9 |
| 1, 3, 6 | 9.8; 1.7, 3.1 | 2.1, 14 | 5.7, 32 | 13.1 |
| 1, 1, 2 | 8.6; 1.2, 2.1 | 2.1, 16 | 5.3, 30 | 11.8 |
| 1, 1, 1 | 8.2; 1.2, 1.8 | 3.0, 15 | 5.8, 23 | 11.6 |

At 75,000/s the clients and servers saturate the machine, and every writing p50 is 38 to 51 ms.

## One group feeds 288 subscribers

**Simulated**, with the packet costs of the real machines, in one run each:

```
commit_fan_out_benchmark --stall-fraction 0 --packet-costs --storage-nodes 288 --clients 1000 --keys 2000000 --rate 250000 \
    --seconds 1 --warmup-seconds 2 --proxies 6 --read-version-proxies 12 --groups N
```

| Groups | Batches a second from each log | Logging (ms) | Read-only p50, p99 | Writing p50, p99 |
|---|---|---|---|---|
| 5 | 800 | 9.1 | 9.7, 14.8 | 27.9, 34.3 |
| 1 | 5,100 | 7.1 | 10.0, 15.0 | 25.9, 32.3 |

A real log of the local fleet sends 2,600 a second. The real machines slowed down above 17,000 packets/s, so **the stream relays were not built**. A load of dependent reads on every team can
still cause 24,000 batches a second, and then adds groups. The real slowdown of one group at cebbc8d4 was not reproduced first, so the model may be too kind; only separate machines can show that.

## Signals

| Decision | Reason |
|---|---|
| A log's limit is 12,000 batches a second | A log spends up to 10,000 on any number of subscribers. A lower limit would add groups without lowering that rate. |
| 64 MB/s, or less if the disk holds under 10 minutes | The user's 40 MB/s must fit. The figure is chosen, not measured. A dead member's stream is held for half of that space. |
| A further group leaves a spare, and a running one needs none | The loss and the return of a log node then change no count. |
| The sequencer's time counts as the resolvers' | Otherwise two resolvers could merge onto its node, overload it, and split again every 10 minutes. |
| No count falls while a node polls for hot keys | Its CPU time is then unknown, and one hot tenant would otherwise take the resolvers from a busy cluster. |
| Read version proxies grow at 0.9 cores | The local fleet's uses 0.8, and a second one cost 0.5 cores for no lower p99. |

## A sudden load on a cold cluster

The guess was that the growth after 8 s would do. With `--automatic-counts --packet-costs --storage-nodes 60 --clients 1000 --keys 2000000` (simulated), 100,000/s ran at the full rate from the second second, with recoveries
after 11 and 28 s. At 250,000/s the packets made the sole commit proxy look silent after 5 s. Each recovery interrupted the consecutive samples, so the count never grew, and the rate fell to 15,000/s.

A recovery now adopts any excess of two or more samples. The same run then had recoveries after 5.7 and 11 s. It never fell below 167,000/s, and was back at 250,000/s without a backlog after 12 s.

A lower bound by the node count was the alternative. It costs every commit of a quiet cluster two hops, and a load that is high enough overruns it too.

## Results

`benchmarks/local_fleet.py --start-delay 14 --warmup 6 --duration 10`, alternately on the idle machine. The second column includes the shared ticks below, whose gain was not measured alone.

| | d3b4c33d | 671fed7b |
|---|---|---|
| Time that the machine waited for its host's cores (s) | 43; 55; 10 | 34; 13; 52 |
| Server cores | 11.2; 11.2; 11.5 | 7.7; 7.8; 7.7 |
| Storage; logs; stateless | 4.6; 3.4-3.6; 3.2-3.3 | 4.6-4.9; 1.1-1.3; 1.7-2.0 |
| Storage wake-ups a second | 60,000-62,000 | 53,000-54,000 |
| Client cores | 7.2; 7.3; 7.4 | 8.3; 8.2; 8.3 |
| Read-only p50 (ms) | 3.9; 4.3; 3.5 | 4.5; 2.6; 5.2 |
| Read-only p99 | 21; 22; 16 | 25; 13; 24 |
| Writing p50 | 14.6; 15.1; 12.5 | 8.1; 5.4; 9.1 |
| Writing p99 | 44; 45; 34 | 38; 19; 35 |

The latencies follow the host's contention. In the two quietest runs of this design, with waits of 2 and 7 s (see below), p99 was 9.0 to 12.5 and 14 to 17 ms. So the writing goal of 20 ms is met only on a quiet host, and the
read-only goal of 10 ms in one run of six. The read-only p99 shows no gain under contention. The clients lost one core in these runs, and used 7.0 to 7.3 in the quietest; the cause is not known. The second run added a read version proxy.

Mean stage times of the quietest run, in ms: a read version waits 0.46 and is confirmed in 0.49; a commit waits 0.38, and is logged in 1.12, of which the sync takes 0.55.

**The goal of 5 cores is missed by 2.7.** A storage wake-up costs about 85 µs here, so the 29,000 reads alone take 2.5 cores. The 25,000 read version requests take 0.8, and the commits 0.5 at their proxy. That leaves 1.2 cores
for logs, streams and periodic work, which take 3.9. The next candidates are the 25,000 storage wake-ups without a read, and fewer syncs at the price of latency.

With automatic counts, the simulated 250,000/s above ended with one group, one resolver, 14 commit proxies and 29 read version proxies. Read-only p50 and p99 were 9.0 and 11.6 ms, and writing 24.1 and 28.7. That run had no stalls.

**`fleet-large` still fails**, with its configured counts: the sequencer is 66% busy against a limit of 30%, although its resolver now has another node. It held 1,000,000/s and resumed 0.35 s after the loss of a log. By calculation, 16 proxies
submit 5,300 batches a second, and each costs the sequencer ten messages and a second copy of its conflict ranges. It was not profiled. Automatic counts and 2,000,000/s were not run: growth needs 20 simulated seconds, and each takes over two minutes.

## Periodic work of quiet nodes

`strace` of one storage node among 30 showed these wake-ups a second, beside 63 for reads:

| Cause | Rate | Change |
|---|---|---|
| Stream and metadata batches | 22 | None |
| Ticks, with heartbeats | 10 | None |
| Silence checks of connections | 9 | They share the ticks. |
| Usage reports, and their replies | 5, 5 | Storage's reports share the ticks. Quotas and tenant samples need their rate. |
| Exchanges of revocations, and their replies | 2, 3 | They share the ticks. |
| Link probes' replies; disk samples | 2, 2 | None |

**Wrong guess: simultaneous ticks cause the p99.** All processes of a machine share its clock, so all 337 tick at once. A random offset for each process gave no better p99, and cost a quarter of a core, because the controller
and the rate limiter could no longer batch their input. It was not kept. Alternately, on the idle machine; the runs marked * waited 54 to 72 s for the host's cores, and the others under 14 s.

| | Server cores | Read-only p99 (ms) | Writing p99 (ms) |
|---|---|---|---|
| Shared ticks | 7.1; 7.3*; 7.4 | 12.5; 25*; 9.0 | 17; 40*; 14 |
| Offset ticks | 7.6; 7.6; 7.6* | 14; 7.3; 17* | 20; 11; 30* |

## One slow proxy

**Missed, and unchanged.** With one group, ten proxies and `--proxy-delay-ms 30` (simulated), the others' logging rises from 5.9 to 20.5 ms, and the writing p80 of all clients from 23 to 48 ms.
The controller moves the proxy off its slow machine after about 33 s. Only the [batcher](commit-fan-out.md#afterwards-a-batcher) would remove the wait itself, and it is not built.

## What the real fleet changed

[Its first run](where-the-time-goes.md) contradicted the model above. [fleet.md](fleet.md#the-first-run) has the runs with configured counts, one of 11 s for each. None of these changes was timed alone on real machines.

| Observation | Cause | Change |
|---|---|---|
| A bulk load kept one commit proxy, at a third of the rate of 14. | No signal counted a proxy's bytes. | 100 MB/s to the logs count as much as 4,000 client packets/s. |
| One resolver beside the sequencer served 250,000/s with 0.45 to 0.55 cores. The automatic count was 2 to 5, and three used 1.4 cores besides the sequencer's 0.4. | A burst of 2 s split it. Each resolver then receives every batch, and the sequencer's time counted too, so the count raised itself. | The limit is 0.9 cores for 8 s, and a sequencer without a resolver does not count. |
| One log group logged in 49 to 110 ms, and three in 27 ms. | Each log answered 4,000 to 8,000 confirmations a second, which no signal counted. Only small log disks had given this fleet five groups. | One group for each 10 read version proxies. The measured confirmations would add groups for hot keys, whose batches are unpaced. |
| With 27 read version proxies and one group, batches 6 ms apart cut the writing p50 from 201 to 135 ms. | The interval stopped following the latency at 3 ms. | It follows half of the latency, up to 300 µs for each proxy. |
| The sequencer's node ran the distributor and its backup, and answered last in 61% of the read version batches. | Every host had a role, and the tie went to the one without clients. | That tie goes to a read version proxy's node, and one host in 16 gets no such proxy. |
| Five logs ran on one machine after an availability zone had returned. | The other machines' penalties outranked any contention. | A third log on a node ranks below an earlier fault. |

What they cost:

- Without packet costs, the longer interval only adds latency. With 20 proxies and the stalls of [first-reads.md](first-reads.md#a-third-of-the-fleets-first-reads-missed), the simulated read-only p50 rose from 15.1, 14.2 and 15.2 ms to 16.4, 15.6 and 16.6.
- A saturated resolver waits 6 s longer for a second one. Two resolvers still do not merge at the fleet's load, because their repeated messages exceed 0.72 cores. `BusySequencerNodeGivesUpItsResolver` has the new limits.
- 32 stateless hosts have two read version proxies fewer.
- The simulated sudden 250,000/s, on 32 stateless hosts, ended with 10 commit proxies, 19 read version proxies, one resolver and two groups, after recoveries at 6 and 17 s. It never fell below 150,000/s. The p50 was 9.1 and 25.9 ms, against 9.0 and 24.1 with
  one group on more hosts. The model still does not show the saturation of one group.

Not changed:

- **The commit proxy count.** Four proxies were faster than ten in one pair of the real runs and slower in another, and the read version proxies differed too. In the simulator they save 3 to 12 ms of 62.
- **Placement by steal time.** The stateless machines lost 2 to 57% of their runnable time. That share correlated by 0.47 with the next minute's, and by 0.37 with that after three. Idle machines showed higher shares than busy ones. A ranking would thus be
  outdated soon after the recovery that applied it.
- **Read version proxies that share a node** because the free nodes have a penalty. They stay there until the next recovery.
