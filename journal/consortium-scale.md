# The consortium on many machines

**Problem.** Carry `workloads/consortium.toml` at full size (900 nodes, 50,000 events/s, a burst to 100,000) with a delivery p99 of 250 ms, and survive the loss of machines and a long partition.

**Method.** `bench part` on each machine, then `bench merge`. Servers were 4-core AMD EPYC virtual machines with AVX-512 IFMA, about 3.2 cores per organization; generators had 8 cores.
Their network is a user-space tunnel with a 2 ms round trip, which took about one core of a busy machine and is not in the CPU figures. The workload's 40 ms were added to it.
**Each configuration ran once**, and the machines differ in speed. The workloads and two plots are in `experiments/scale/`.

## From 20 to 300 organizations

Commit `14bbeda`, 167 events/s per organization. Each run has a burst and a leader crash. All had no violation and committed every valid event.

| | 20 | 100 | 300 | Limit |
|---|---|---|---|---|
| Workload | `consortium`, small × 0.0667 | `consortium-100` × 0.3333 | `consortium`, full | |
| Server machines | 15 | 81 | 243 | |
| Deliveries/s | 12,600 | 107,000 | 531,000 | |
| Server cores used | 7.4 | 40 | 153 | 600 |
| CPU per delivery | 591 µs | 373 µs | 288 µs | |
| Commit p50, p99 | 67, 142 ms | 72, **152** ms | 78, **229** ms | 150 |
| Delivery p50, p99 | 107, 174 ms | 140, 231 ms | 182, **381** ms | 250 |
| Worst receiver's p99 | 199 ms | 259 ms | **449** ms | 350 |
| Burst delivery p99 | 173 ms | 253 ms | **7,668** ms | 500 |
| Failover | 1.0 s | 1.3 s | 1.6 s | 2 |
| Revocation enforcement | 67 ms | 137 ms | 401 ms | 1,000 |
| Busiest node: cores | 0.31 | 0.48 | 0.86 | 2 |
| Peak memory: median node, largest | 123, 261 MiB | 192, 553 MiB | 266, **1,443** MiB | 1,024 |
| Highest egress | 14 Mbit/s | 84 Mbit/s | 241 Mbit/s | 1,000 |
| Highest disk growth | 1.6 MiB/s | 5.3 MiB/s | 5.9 MiB/s | |

The crashed leader's counters restart with it, so the egress row misses that node.

- **Fixed costs dominate.** At 300 organizations a Raft cycle held 3 events, and there were 0.8 socket writes per delivery. The cost per delivery falls with size because realms get wider.
- **Delivery is late without a shortage of CPU time.** The median delivery came 104 ms after the median receipt, with the median machine about half idle. 39% of live events went through a relay, which adds a 20 ms hop and a second set of batching delays.
- **The burst hit few paths.** Its median commit stayed near 100 ms while the p99 reached 20 s. The largest organization's leader used a whole core just afterwards, which is the likely limit.

A later commit, `4483554` (shorter batching delays, jemalloc), ran once at half the rate on 228 machines: no violation, a burst delivery p99 of 385 ms at 50,000 events/s, and peak memory of 188 MiB on the median node and 1,529 MiB on the largest.
Before the burst, the median half-second had a commit p99 of 167 ms and a delivery p99 of 263 ms. The run's overall p99 is not usable: the benchmark killed two nodes of one station instead of one (see below).

## Losing machines, and a partition

`consortium-outages` at 50,000 events/s. 13 of the 243 machines (47 nodes) were destroyed one after another within 37 s, chosen so that no organization lost two nodes.
Then the network between a third of the host groups and the rest was cut for 60 s. The generators could still reach both sides.

- No violation. Every valid event committed, and all 853 remaining nodes ended with equal digests in all their realms.
- **Catch-up took 48 s against a target of 30 s.** That is the time from healing until the last event scheduled before it was delivered everywhere, so it includes committing what clients had queued. Half of those deliveries arrived within 5 s.
  The time for commits that already existed was not measured by itself.

## What broke

| Observation | Cause | Change |
|---|---|---|
| 900 nodes on one shared 32-core machine stopped committing during set-up, at a load average of 2,000. 450 nodes on an idle 8-core machine did the same | Inferred from the code: both ends dialed every link at once and tried further nodes after 600 ms, so handshakes timed out after using their CPU time and were repeated | Dials are paced by how late the node's timers fire. A build with that (and other commits) completed the set-up of the 450 nodes in 113 s and served traffic. See the second round |
| Catch-up of 33 s after a 40 s partition of 3 of 20 organizations, with 425,000 retries | The generator sent all waiting requests at once. They timed out at the busiest station, which still processed them | At most 128 retries per generator thread and station: 17 s and 183,000 retries. This changed the client, and the build also had other commits |
| A "failover" of 20 s | The benchmark's own bug: the hosts disagreed about the leader, and two of them killed a node | Each host asks only its own nodes. Not repeated on many machines |
| The history stalled for about 60 s at `14bbeda`, but not at `4483554` | Not found | None |

A cap on concurrent dials was rejected without a trial: during a partition, unreachable peers would hold its slots for seconds each.

## Second round

Machines had 8 cores (6 for 20 organizations), about 1.9 per organization instead of 3.2, so the figures are not directly comparable. One run each, without a violation; `de3c45e` for 300 organizations and `272ebc1` for the others.

| Organizations (server machines) | 20 (6) | 100 (24) | 300 (72) | Limit |
|---|---|---|---|---|
| Server cores used; CPU per delivery | 7.5; 597 µs | 40; 377 µs | 142; 267 µs | |
| Commit p50, p99 | 64, 116 ms | 68, 141 ms | 79, **181** ms | 150 |
| Delivery p50, p99 | 108, 171 ms | 141, 225 ms | 174, **283** ms | 250 |
| Worst receiver's p99 | 189 ms | **356** ms | **2,376** ms | 350 |
| Burst delivery p99 | 176 ms | 307 ms | **6,357** ms | 500 |
| Failover | 0.33 s | 0.34 s | 0.67 s | 2 |
| Revocation enforcement | 59 ms | 124 ms | **1,691** ms | 1,000 |
| Busiest node: cores | 0.33 | 0.54 | 0.83 | 2 |
| Peak memory: median node, largest | 81, 215 MiB | 137, 371 MiB | 221, 783 MiB | 1,024 |
| Highest egress; disk growth | 13 Mbit/s; 1.4 MiB/s | 71; 5.1 | 223; 6.0 | |

**The burst is still lost on the three largest leaders' runtime threads.** At the base rate those threads were already running or runnable nearly all the time, while the median machine was half idle.
In a local profile of such a station, socket writes were 47% of that thread. More than two worker threads give a multi-threaded runtime; that was not tried at this size.

These changes were found by reading and profiling, and were measured only together:

| Cost on the runtime thread | Change |
|---|---|
| Head comparison listed all changed realms for each of 60 peers every 2 s | One listing per round. Received heads are compared on the intake thread |
| Each subscription visited every realm | A filter of organizations per realm, so it visits the shared ones |
| Each admission read a head under its realm's lock, which threads of lower priority hold | Heads have a table of their own. Afterwards the thread waited 30 ms in 6 s for locks |
| Each pushed bundle was verified and written by itself, 8% of the thread | Once per cycle |

A cursor that survives a leader change was not built: the largest station lists about 10,000 heads, 0.7 MB, to all its peers together (calculated). On 36 server machines the full rate was not sustained, before or after the first three changes.

**Outages.** With 300 organizations, 4 of 72 machines destroyed and a third cut off for 60 s, **the run failed**: 860,000 events were queued at the heal, and 49,000 were never answered. One station that had lost a replica stopped committing.
Each of its waiting revocation notices read the unreplicated revocations of all partners every 100 ms, which starved the Raft round that would have ended the wait. One notice at a time now does that.
**That run was not repeated**, and no test reproduces the fault. With the fix, 100 organizations (`consortium-100-outages` × 0.3333; 1 of 24 machines destroyed, 9 cut off for 60 s) caught up in 17.6 s, without a violation, and committed every valid event.

**900 nodes on one machine.** The full workload needs 190 to 270 GB of memory in all. `consortium-one-machine` has all nodes, keys and realms, but few members, no history and 500 events/s. It completed in 100 s with about 35 GB on 32 shared cores:
no violation, and every valid event committed. The machine was saturated for the first 25 s (commit p99 15 s), for a reason that was not established; afterwards the p99 was 100 to 130 ms.

## What would break first at 3,000 organizations

These are projections from the figures above.

1. **The largest organization's leader.** It admits, orders and publishes on one runtime thread, and grew from 0.31 to 0.86 cores between 20 and 300 organizations. It needs more threads first, and then several Raft groups per organization.
2. **A realm that everybody is in.** Its rate and its width both grow with the consortium, so its deliveries grow with the square: 150,000 per second at 300 organizations, 15 million at 3,000. One level of relays is not enough.
3. **Revocation notices.** Each goes to every partner. They were 2.1 million messages in 120 s at 300 organizations, 3% of the number of deliveries, and also grow with the square.
4. **The full mesh.** A new leader makes 2,999 TLS handshakes, which by themselves take about the 2 s that a failover may.

## First contact with 5 million revocations

A peer needs an organization's whole revocation log before it can judge one of its admissions. That takes about 40 s, 320 MB of transfer and 1.5 GB of disk per node, and the realms that name the log wait meanwhile.
Memory is bounded: see `revocation-memory.md`.
