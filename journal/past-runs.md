# Benchmark runs through 0.3.0

These are the runs of earlier builds, and the only ones of several benchmarks. [performance.md](../docs/performance.md) has the current figures.

**Bold figures miss their target.** No run below had a violation of a safety [guarantee](../docs/guarantees.md). All use
the default settings, with real signatures, TLS and fsync. [benchmarks.md](../docs/benchmarks.md) describes the commands,
and [guarantees.md](../docs/guarantees.md#recovery-times) has failover and catch-up times. Rows marked 0.1.0 have not been measured again.
All figures but those of `1811a6f` predate the second fsync of each Raft batch, which [protects against restores](../docs/replication.md#files) and doubles its time on disk.

Unless a row says otherwise, the machine is a 32-vCPU AMD EPYC virtual machine, which may lack AVX-512 IFMA. "Loaded" means that other work overloaded it.

## The main job: 300 organizations

`realmlog bench part workloads/consortium.toml --size full`: 900 nodes on 72 AMD EPYC virtual machines of 8 vCPUs, joined by a user-space tunnel.
They carry 50,000 events/s, with a burst and a leader crash. **No run passes the limits.**

| | Target | 0.2.0, at `cd86b44` | 0.2.0, at `039b41f` | `747dab0` |
|---|---|---|---|---|
| Deliveries per CPU-second | 12,000 | **4,539** | **4,070** | 3,833 |
| Commit p50, p99, ms | p99 150 | 104, **219** | 112, **453** | 84, 354 |
| Delivery p50, p99, ms | 110, 250 | **156, 313** | **163, 457** | 195, 934 |
| Delivery p99 at the worst receiver, ms | 350 | **367** | **950** | 1,966 |
| Delivery p99 in the burst, ms | 500 | **1,270** | **6,455** | 27,525 |
| Revocation enforcement, ms | 1,000 | **2,802** | **7,796** | 2,263 |
| Busiest thread, cores | 0.6 | **0.63** | **0.70** | |
| Largest node, MiB | 1,024 | 785 | 811 | 736 |
| Server cores in use, and steal time in cores | | 117, 27 | 131, 47 | 138, not recorded |

Each column is one run on the same machines, and the 0.2.0 builds lack link-time optimization. Steal time is high and differs between the runs, so they do not
show whether the later commit is slower. On other machines, `183cab7` had a commit p99 of **199 ms**, a delivery p99 of **260 ms** and **770 ms** in the burst.

The cost is socket calls, Raft rounds and copies, not signatures: a typical write to one of 299 peers carries one event. The kernel takes 33% of server CPU.
By stage, followers take about 35%, Raft rounds 20%, sockets and TLS 17%, evidence 11% and signatures 5%.

**Sizing.** Give each node 2 cores and 1 GiB, or 2 GiB in a consortium of this size, to get through the incidents below. One runtime thread limits a leader, so more cores do not
help the largest organizations. The busiest node sends 245 Mbit/s and its disk grows by 6.5 MiB/s. Each node stores about 400 bytes plus the body for every event of every
realm that it holds, until it reaches its [disk budget](../docs/archive.md#sizing).

## The main job on one machine

`realmlog bench run WORKLOAD --size small`, three alternating runs of each commit with its own generator, without IFMA. `f263b61` and `ebd1b57` are built with `scripts/build-optimized`,
whose profile-guided optimization gains 16% by itself; the older commits with `cargo build --release`. The limits are a commit p99 of 150 ms and a delivery p99 of 250 ms.
Steal time is summed over a run and rounded down. The runs of `sparse.toml`, `join.toml` and `incident.toml` on this machine use variants of those files, with other seeds and the sizes given in their rows.

| Workload | Commit | Deliveries per CPU-second | Commit p99, ms | Delivery p50; p99, ms | Steal, s | Passed |
|---|---|---|---|---|---|---|
| `sparse.toml`: 60 organizations, 10,000 events/s | `f263b61` | **4,934, 5,137, 5,096** | 133, 133, 132 | 105; 168, 175, 167 | 0, 0, 0 | 3 of 3 |
| | `747dab0` | 2,885, 3,210, 3,118 | 114, 110, 154 | 121 to 125; 193, 183, 214 | 11, 0, 0 | 2 of 3 |
| `consortium.toml`: 20 organizations, 50,000 events/s | `f263b61` | **12,474, 13,074, 12,783** | 146, 146, 146 | 122; 166, 166, 166 | 0, 0, 0 | 3 of 3 |
| | `747dab0` | 9,262, 11,533, 11,007 | 553, 127, 129 | 142 to 160; 844, 205, 207 | 13, 0, 0 | 2 of 3 |
| The same on a second machine | `ebd1b57` | **10,762, 12,733, 12,589** | **179**, 147, 147 | 122 to 130; **272**, 167, 168 | 10, 0, 0 | **2 of 3** |
| There with `--rate-multiplier 0.4` | `ebd1b57` | 8,807, 10,264, 9,815 | 142, 140, 140 | 112 to 115; 156, 153, 153 | 0, 0, 0 | 3 of 3 |
| | `c88df90`, the `baseline` | 3,635, 3,688, 3,709 | 946, 416, 322 | 102 to 157; 1,532, 676, 389 | 24, 1, 1 | 0 of 3 |

The ratios of the medians to `747dab0` are **1.63** on `sparse.toml` and **1.16** on `consortium.toml`, against targets of 3 and 2. The second target is for the highest passing rate, which was not searched.
The ratio to `baseline` is 2.66. Ticks raise the median commit: from 60 to 89 ms on `sparse.toml`, and from 80 to 95 ms on `consortium.toml`, which leaves 3 to 4 ms below the limit on its p99.

### 0.3.0 against 0.2.0

`realmlog bench run workloads/sparse.toml --size small` on 32 cores without IFMA: `cargo build --release`, and three alternating runs of each pair of commits. All 192 nodes share one disk.

| Commit | Deliveries per CPU-second | Commit p50, ms | Commit p99, ms | Delivery p99, ms | Steal, s | Passed |
|---|---|---|---|---|---|---|
| `0e1c38f` (0.3.0) | **2,997, 3,126, 3,116** | **115, 169, 121** | **194, 909, 206** | 211, 971, 223 | 1, 95, 1 | **0 of 3** |
| `3790743` (0.2.0), paired with it | 3,677, 4,197, 4,293 | 77, 76, 76 | 120, 120, 120 | 126, 125, 154 | 1, 0, 0 | 3 of 3 |
| `8071fe0`, before the second fsync, after a warm-up | 3,997, 3,752, 4,184 | 76, 77, 76 | 120, 120, 120 | 126, 126, 125 | 0, 1, 0 | 3 of 3 |
| `3790743`, paired with it | 3,921, 3,837, 3,961 | 77, 77, 76 | 120, 120, 120 | 152, 125, 149 | 0, 0, 0 | 3 of 3 |

0.3.0 has 0.74 times the deliveries per CPU-second of 0.2.0 and 1.6 times its median commit latency, and **misses this workload's limits**. The p99 of a revocation's commit is 93 and 102 ms, and 758 ms in the run with steal, against 11 to 18 ms.
The second fsync per Raft batch is the likely cause, but it was not measured alone, nor with a disk per node.

### One large organization

In `workloads/hub.toml`, one of 16 organizations governs a third of all events. `--largest-cores` sets the cores of its nodes, and `--rate-multiplier` scales 30,000 events/s.
The target is that 8 cores pass three times the rate that 2 cores pass, and that 2 cores pass the rate of `747dab0`. **Neither is met.** No run had a second of steal time.

| Nodes | Cores | Events/s | Commit p99, ms | Delivery p99, ms | Busiest thread, cores | Server cores | Passed |
|---|---|---|---|---|---|---|---|
| `ebd1b57`, optimized, without IFMA | 2 | 67,500 | 148, 148, 148 | 171, 171, 172 | 0.34 to 0.36 | 9.3 to 9.6 | 3 of 3 |
| `f263b61`, optimized, without IFMA | 2 | 90,000 | **153, 152, 153** | 180, 176, 179 | 0.39 to 0.41 | 11.3 to 11.5 | **0 of 3** |
| | 8 | 120,000 | **160, 165, 161** | 188, 193, 189 | 0.46 to 0.49 | 15.3 to 15.8 | **0 of 3** |
| `747dab0`, release build, with IFMA | 2 | 67,500 | | | | 12.1 to 12.8 | 3 of 3 |
| | 2 | 90,000 | | | | 15.0 to 15.9 | 2 of 3 |

The failed runs of `f263b61` carry the offered rate and miss only the commit p99, with no thread saturated. At saturation, more cores do carry more: `bench station --node-cpus` on a release build of `f9e35f2`, with IFMA,
commits 112,000, 123,000 and 105,000 events/s with 2 cores per node, and 203,000, 211,000 and 204,000 with 8.

## Against peers

`benches/compare verify --duration 3` and `benches/compare station --duration 3`: three alternating rounds on a 32-core AMD EPYC virtual machine **without IFMA**.
Every system runs at its best of [the same settings](../benches/README.md). Rates are thousands of events per second.

| Measurement | realmlog | Peer | Median ratio | Target |
|---|---|---|---|---|
| The check on one core with AVX2, in batches of 448, against ruma | 75, 76, 79 | 16.1, 15.9, 16.9 | 4.7× | 10× with IFMA, not measured |
| The same in batches of 32 | 47, 47, 47 | | 2.9× | |
| Batches of 448 with the portable verifier | 33, 35, 35 | | 2.1× | 2× |
| Against Biscuit with cached tokens | | 13.3, 13.5, 13.2 | 5.6× | |
| One event per request, against etcd 3.5.30 | 144, 150, 189 | 35, 37, 44 | **4.1×** | 5× |
| p99 at 10,000/s, ms | 6.1, 7.0, 5.9 | 7.4, 7.9, 7.2 | **0.83×** | 0.5× |
| Batches, against JetStream 2.15.1 without fsync | 174, 187, 217 | 143, 144, 163 | **1.3×** | 2× |
| Batches to one realm | 262, 279, 304 | | 1.9× | |

At saturation realmlog's events are signed before the run. It needs more writes in flight than the peers: with 2,048 each it has 2.7× etcd's rate and 0.75× JetStream's.

## Disturbances

With 300 organizations, on the machines of the main job, one run each, with 45 cores of steal time:

| Scenario | Result | Target |
|---|---|---|
| `incident.toml`: a burst in the widest realm, its leader's death and slow receivers (shortly after `bb67a71`; 37 cores of steal time) | Delivery p99 **950 ms** on paths without a fault, and **2.8 s** in the burst; catch-up **14.9 s**; largest node 679 MiB | 300 ms; 750 ms; 10 s; 1,024 MiB |
| `outage.toml`: 4 machines lose power, and a third are cut off for 60 s | Catch-up **40 s**; delivery p99 **4.0 s** on other paths; largest node **1,997 MiB** | 20 s; 250 ms; 1,024 MiB |

In the incident, the station's new leader ran on the machine whose tunnel was busiest, and one machine had 44% steal time.

On one machine. `ebd1b57` is the optimized build without IFMA, and its runs had under 1 s of steal time unless the row says otherwise:

| Scenario | Result of each run | Target | Command |
|---|---|---|---|
| A revocation with 5 million events queued (0.1.0) | Commits in 24, 16 ms; enforced in 61, 54 ms; live p99 0.93, 0.85×; 0, **7,613** signatures verified again | 50 ms; 250 ms; 1.5×; none | `bench revocation` |
| The same with 50,000 | 15, 11 ms; 46, 41 ms; 0.92, 0.84×; 0, 0 | | |
| The same with 3 million (`643769e`, 8 AMD EPYC cores, without link-time optimization) | **113**, 41, 23 ms; 184, 87, 57 ms; 0.76, 0.47, 0.85×; 0, 0, 0 | | `--queued-events 3000000` |
| Catch-up of a large backlog (0.1.0, loaded) | About 4 million events in 34.9 s, or 115,000 events/s | 3 million in 30 s | `bench revocation` |
| A server joins a realm of 300,000 events, with 20 organizations at 9,000 events/s (`ebd1b57`) | **4.84, 4.81, 4.51 s**; every other limit is met | 4 s | `bench run workloads/join.toml` |
| Replay of 3 million events on 4 cores (`ebd1b57`) | **176,000, 174,000, 168,000 events/s**; joiner 427, 411, 441 MiB; live p99 1.00× in each, and 1.10 to 1.12× for events without link delay | 250,000 | `bench replay --events 3000000` |
| A third of 24 organizations cut off for 60 s | Catch-up 5.8 s; commit p99 **475 ms** on other paths | 20 s; 150 ms | `bench run workloads/outage.toml` |
| Replay of 30 million events on 4 cores (0.1.0, one event per commit) | 94 s; joiner **1,067 MiB**; live p99 1.00× | 120 s; 1 GiB; 1.1× | `bench replay` |
| The same at 1 Gbit/s | 107 s; 845 MiB; 1.01× | 300 s | `--bandwidth 1000` |
| Ten joiners of 3 million events (0.1.0) | Live p99 1.05, 1.09×, but 1.8× for events without link delay | 1.1× | `--joiners 10 --cores 2` |
| A burst in the widest realm, its leader's death and slow receivers, with 60 organizations at 4,000 events/s (`ebd1b57`; 9 s of steal time in the third run) | Burst delivery p99 **1,270, 844**, 369 ms; delivery p99 **942**, 219, 208 ms; commit p99 **799**, 152, 138 ms; catch-up 2.3, 1.2, 1.6 s; **1 of 3** passed | 750 ms; 300 ms; 200 ms; 10 s | `bench run workloads/incident.toml --size small` |
| A partition that heals as the leader dies, power losses, new signers and a join, with 42 organizations on 8 AMD EPYC vCPUs (`643769e`, five runs) | Delivery p99 **2.7 to 4.8 s** and commit p99 **0.6 to 3.6 s** on other paths; catch-up 9.4 to 13.7 s; join 3.6 to 6.5 s | 1 s; 0.5 s; 15 s; 10 s | `bench run workloads/cascade.toml` |
| 300 servers lack 10,000 bundles (`ebd1b57`) | **7.8, 8.3, 7.8 s**, for 167, 181 and 170 CPU-seconds; 1 fetch; another realm's p99 1.11, 1.09, 1.09× | 5 s; 1; 1.2× | `bench evidence` |
| The same with a slow source (an earlier build) | **6.9 s**; 1 fetch; 1.18× | 5 s; 2; 1.2× | `--first-source` |
| With a dead, and a lying, source (that build) | **7.0** and **8.5 s**; 1 and 2 fetches; **1.35×** after a failover of 0.8 s, and **1.53×** | | |
| 2,000 events/s to 300 organizations (0.1.0) | Egress 0.06 of direct; p99 144 ms; a relay bypassed in 0.17 and 1.40 s | 0.1; 250 ms; 2 s | `bench wide` |
| Restart with 30 million events and 5,000 realms (0.1.0) | Member 0.64 s, station 1.04 s | 5 s | `bench restart` |
| Idle node with 299 peers (0.1.0) | 0.53% of a core; 79 MiB | 1%; 100 MiB | `bench idle` |
| One hour at 1,000 events/s, with churn that adds realms and grants (0.1.0, separate machines) | p99 steady at 108 ms. From minute 10 to 60 the largest node **grew from 58 to 104 MiB, and from 144 to 182 open files** | All flat | `bench run journal/experiments/soak/soak.toml` |
| First contact with 5 million revocations (0.1.0, loaded) | 39 to 44 s; 342 to 378 MiB | | `bench replay --revocations 5000000` |

## Overload

These runs and those of the next section use `643769e` without link-time optimization, on 8 AMD EPYC cores with IFMA whose speed varied twofold with the host's load.

`bench run workloads/overload.toml --size small` offers a 30 s burst without flow control to nine nodes on two cores, which commit 10,000 to 22,000 events/s.
No run had a wrong answer, and **every run missed the target of 250 ms for a revocation**. Four of the seven had elections.

| Offered events/s | Revocation commit p99, s | Enforcement, s | Commits/s over 65 s | Valid events committed by the end | Largest node, MiB |
|---|---|---|---|---|---|
| 40,000 | **3.3, 0.48, 0.98** | **2.5, 62, 1.1** | 11,100, 8,300, 7,600 | 100%, **87%, 85%** | 227, 365, 358 |
| 60,000 | **0.79, 0.66, 1.2, 27** | **1.0, 1.2, 1.3, 26** | 9,300, 7,400, 4,000, 7,600 | 99.98%, **98%, 52%**, 100% | 203, 752, 695, 304 |

`journal/experiments/client-overload/run.py` overloads one small node through each SDK. Goodput is relative to the capacity before and after the run, and the target is 85%.
The speed of the host is not constant during a run, so figures above 100% occur.

| SDK | Goodput at 2× capacity | At 5× | Until p99 is normal (target 5 s) | Client's peak memory |
|---|---|---|---|---|
| Rust | **82%**, 98%, 95% | 114%, 89%, 95% | 3 s | 338 MiB |
| Python | 98%, 99%, 88% | **71%**, 130%, **84%** | 3 to **6 s** | 57 MiB |
| TypeScript | 105%, 139%, 106% | 125%, 85%, 94% | 4 to **8 s** | 137 MiB |

One Python process that is offered 30,000 writes/s reached **56%** in an earlier run.

## Heavy operations and stalled clients

`bench isolation`, three runs each, with all four nodes on one disk. The targets are 100 ms for a write to another realm, and 1 GiB for a node under many or stalled clients.

| Disturbance | Slowest write to another realm, ms | Slowest revocation, ms | Largest node, MiB |
|---|---|---|---|
| 100 name resolutions for a person in 17,000 realms | 67, 72, 76 | 16 | 186 |
| 40 member lists of 100,000 | 58, 21, 57 | 15 | 513 |
| 200 pages of 10,000 events | 50, 40, 40 | 30 | 436 |
| Removing an organization with 1,024,000 memberships, which takes 47 to 54 s | **635, 114**, 72 | 111 | 637 |
| Two checkpoints of 4 million records | 79, **102**, 83 | 79 | 1,938, with the state |
| Redacting a message with 200,000 edits | 19, 19, 29 | 7 | 106 |
| 500 clients with three 1 MiB posts each, at the leader | **2,163, 3,621, 4,588** | **2,097** | 660 |
| The same at a follower | **836, 811, 590** | 209 | 725 |
| 1,000 subscriptions and 1,000 pages of 1 MiB messages that nobody reads, on each node (with one later fix, four runs) | **1,442, 1,171, 1,360, 1,065**, and two elections in the third run | **1,368** | 586 |
| 2,000 idle connections and 256 stalled uploads, with 1,024 descriptors | 48, 56, 59; **1,589** for a 1 MB post | 64 | 383 |

## Storage, reads and clients

| Measurement | Result | Target | Method |
|---|---|---|---|
| Bytes beyond the body, on the wire (0.1.0) | 379 to 411 | 500 | Counters of `bench run` |
| On disk | 363 in one realm, 399 with 25,000 | 400 | `cargo bench -p realmlog-ledger --bench storage` |
| Subscribers on a follower of each of 60 organizations (`f263b61`, optimized, without IFMA, three alternating pairs, under 1 s of steal time) | Their p99 is 193, 191, 193 ms, which is 16 to 17 ms above the delivery p99 of the same events, for **24%, 27% and 28%** more CPU | 25 ms; 20% | `bench run workloads/sparse.toml --subscriptions 10` |
| What indexes, names and the stream of all realms cost `journal/experiments/subscribers.toml` | 7 of 12,220 profile samples, and 62 of 14,963 with `--subscriptions 10`. 270 to 307 µs per delivery with them, and 287 to 300 without | 3% | `perf`, and alternating runs |
| 10,000 subscriptions on one node (0.1.0) | p99 66 to 84 ms | 10,000 | `bench subscriptions` |
| Paused subscribers (0.1.0) | 21 MiB; others' p99 36, 38, 24 ms against 21, 14, 14 ms; 21, 23, 11 ms in the second half of the pause | No effect | `bench subscriptions --paused 1000` |
| One Python, and one TypeScript, process (0.1.0) | 7,741 and 7,829 events/s | 5,000 | `sdk/python/benchmark.py`, `sdk/typescript/benchmark.ts` |
| A CLI call (0.1.0) | Mean 24 ms, worst 66 ms | 50 ms | `hyperfine` |

## Disk budget

`realmlog bench disk` on 8 AMD EPYC cores, without link-time optimization, with the archive in a directory. Each column is one run. S3 has not been timed.

| | Target | 144 MiB, at `8718e41` | 160 MiB, at `9de28c7` | 256 MiB, at `d772540` |
|---|---|---|---|---|
| Written, in budgets | 10 | 11.7 | 10.7 | 10.6 |
| Peak use of the budget | 1 | 0.96 | **1.02** | 0.73 |
| Commit p99, over the control's | 1.1 | 1.02 | 1.05 | **1.13** |
| Memory and descriptors, last quarter over second | Flat | **1.19, 1.23** | **1.28, 1.23** | **1.21**, 1.03 |
| Largest node: MiB, descriptors | | 186, 152 | 208, 141 | 233, 141 |
| Join from the archive, over local | 0.5 | 0.67 | 0.92 | 0.88 |
| CPU per delivery, over the control's | | 1.87 | 1.65 | 1.75 |
| Bytes written, never released, and archived per event | | 698, 21, 758 | 697, 23, 747 | 695, 17, 754 |

With 96 MiB the run fails: evidence, states and the Raft log leave too little room, and nodes refuse content from about half-way. A budget this small has a checkpoint and a round
of archiving every few seconds. The CPU cost with a production budget has not been measured.

## Reading a realm

`realmlog bench reads --events N` and `benches/reads/run N` at `e74b829`, with three nodes and the client on 8 AMD EPYC cores, without link-time optimization. A third of the events are records.
Each cell is a p99 in ms, for 50 items unless the row says otherwise. The Rust rows give the range of four small and two large runs, and the others one run.

| Read | 30,000 events | 3 million events | Target |
|---|---|---|---|
| 100 events from a random cursor | 4.3 to **5.6** | 4.7 to **6.5** | 5 |
| Newest events | 2.8 to 4.4 | 4.0 to 4.4 | 10 |
| Of a circle | 4.2 to 5.0 | 6.1 to 6.4 | 10 |
| Of an author | 3.6 to 4.5 | 5.9 to 6.3 | 10 |
| Of an action | 3.8 to 4.2 | 4.1 to 4.5 | 10 |
| From a time | 3.0 to 4.5 | 3.9 to 4.6 | 10 |
| A message with its edits | 2.4 to 3.8 | 4.0 to 4.2 | 10 |
| Records by prefix | 2.5 to 5.0 | 4.5 to 5.1 | 10 |
| First use: indexing all events; all record keys | 32; 40 | 1,421; 2,626 | |
| Python, the slowest of those seven filters | 6.6 | 7.8 | |
| TypeScript, the same | 6.7 | 7.6 | |
| CLI, with process start: a circle; a prefix | 20; 41 | 22; 51 | |
| MCP: newest events; a prefix | 17; 47 | 24; 62 | |
| Console, 100 rows: open; older page; another circle; a prefix | 137; 55; 66; 54 | 203; 66; 83; 87 | |

The console's figures are the worst of 30 in headless Chromium, against a development build on the loaded 32-vCPU machine. The CLI and MCP also store the version of each listed record in a file.

## 0.3.0 on `sparse.toml`

`--size small`, on one 32-vCPU AMD EPYC machine without IFMA.

| Run | Deliveries per CPU-second | Commit p99 (limit 150 ms) | Delivery p99 (limit 250 ms) | Steal time |
|---|---|---|---|---|
| 1 | 2,997 | **194 ms** | 211 ms | 1 s |
| 2 | 3,126 | **909 ms** | **971 ms** | 95 s |
| 3 | 3,116 | **206 ms** | 223 ms | 1 s |

## The package on `sparse.toml`, before the state machines

| Build of commit 4265d58b | Deliveries per CPU-second | Commit p99 (limit 150 ms) | Delivery p99 (limit 250 ms) | Steal time |
|---|---|---|---|---|
| Release, three runs | 2,897; 3,008; 3,118 | **253; 385; 639 ms** | **287; 424; 684 ms** | 0.1; 3.2; 6.5 cores |
| The profile-guided package, alternating with it | 3,061; 3,131; 3,190 | **230; 305; 434 ms** | **250; 326; 467 ms** | 0.1; 2.6; 5.2 cores |

## `sparse.toml` before the sequencer

`--size small`, release builds, alternately.

| Build | Deliveries per CPU-second | Commit p99 (limit 150 ms) | Delivery p99 (limit 250 ms) | Steal time |
|---|---|---|---|---|
| Commit a35b06c9 | 4,035; 4,025; 4,049 | 121; 122; 121 ms | 178; 176; 178 ms | 0.05; 0.2; 0.06 cores |
| 0.3.0 | 2,966; 2,975; 2,958 | **533; 226; 223 ms** | **606**; 244; 242 ms | 3.1; 0.1; 0.3 cores |
