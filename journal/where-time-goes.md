# Where the time goes at 300 organizations

## The question for many machines

One machine cannot hold 900 nodes at 50,000 events/s. Since the last full-size run, the leader's path and the Raft library were replaced.
What limits `consortium.toml`, `outage.toml` and `incident.toml` now: computing, sending, the disk or waiting? Which nodes are last, and why?

## Method

`bench part WORKLOAD --size full` on 72 servers and 6 generators of 8 virtual AMD EPYC cores with IFMA, so each server has 12 or 13 nodes. One run per workload, of `6391ee76` without profile-guided optimization.
The hosts forward packets in user space, which took about 0.4 cores each and is not counted. Their speeds differ, and hypervisors withheld 46 to 55 cores in all.

[The scripts](experiments/time-budget) sample the state of every node's threads five times a second, read their scheduler times, and fold `perf record` on 16 servers.
[A probe](experiments/commit-latency/probe_host.py) on each host times `fdatasync` (p50 0.5 ms, p99 7 ms) and a round trip to another host (2.7 and 30 ms; 5 and 50 in the burst).

## The table

`consortium.toml`: 532,000 deliveries/s, no violation, every valid event committed. **It does not pass:** commit p99, the worst receiver, the burst and revocation enforcement are above their limits.

| | Measured | The limit, and how it is counted |
|---|---|---|
| **CPU per delivery** | 186 µs, or 5,385 per CPU-second | 60 µs: the measured unit costs of signatures, hashes, TLS, messages, durable writes and wake-ups at ticks of 25 ms, without decoding or rules. **3.1 times** |
| **Commit**, typical; slowest 1% | 85; 182 ms | 52; 92 ms: the workload's round trip of 40 or 80 ms, four median round trips between hosts and one `fdatasync`. **1.6; 2.0 times** |
| **Delivery**, typical; slowest 1% | 141; 225 ms | The same, since the receipt and the delivery can leave together. **2.7; 2.4 times** |
| **Phases** | **Half; 90%; the last** | |
| Nodes started and connected, by generator | 6.2; 6.6; 6.6 s | |
| 160,000 grants and 25,000 realms, by generator | 32.5; 40.4; 40.4 s | The last ones' final 15 to 20 s had no submission: the cause was not traced |
| A typical event delivered, by receiver | 143; 147; 160 ms | Long tail 12 ms |
| 99% of events delivered, by receiver | 218; 247; 350 ms | Long tail 103 ms |
| The burst; the leader's crash | Delivery p99 545 ms; failover 0.46 s | |
| **Share of time**, before the burst | **Computing or runnable; on disk; waiting** | **CPU: user code; disk calls; sockets; other kernel** |
| Leaders of the first 90% of receivers | 22.5; 0.8; 76.6% | 71; 9; 7; 13% |
| Leaders of the last 10% | 35.7; 1.5; 62.8% | |
| Followers | 6.9; 1.0; 92.1% | 52; 28; 4; 17% |
| The largest leader; in the burst | 85; 0.8; 14%, and 96; 0; 4% | 70; 7; 14; 9%, with the next two |
| **Why the last were last** | **Slower machines.** The last 10% had the same work (0.24 against 0.20 cores), but 3 times the steal time (1.46 against 0.49 cores) and waited 5 times as long for a CPU | The two signers with the most late events led on hosts with 3.3 and 2.4 cores of steal time |

A waiting node sleeps until its next tick or message. It is not blocked by another node: the load is offered at a fixed rate, and the servers use 99 of 576 cores.
Of a typical delivery's 141 ms, 52 are links and hosts. The rest is waiting for ticks, and for a relay in 38% of deliveries. That split is calculated from the tick's policy, not traced.

| Traffic that it handles badly | Result | Why |
|---|---|---|
| `outage.toml` | Catch-up 23.8 s; other paths' delivery p99 5.6 s; revocations 4.5 s; 1,180 MiB | More work at one station. Other paths are normal during the partition. After it, live events wait up to 19 s behind the backlog, and 77% of late events are at the largest station |
| `incident.toml` | 11,050 deliveries per CPU-second. Receivers' p99: half 249 ms, 90% 338 ms, the last 8.7 s. Catch-up 18 s | A few receivers of the widest realm stay behind. There were also 36 handovers |

## What follows

- **The number: machines are busy with too much per delivery.** Ordinary leaders use 65% of the CPU and followers 32%. The profile is flat: 2,900 functions, of which the first 60 have 47%. Signatures are 5%.
- The first function is the kernel's `post_alloc_hook`, with 7%: the first write to a page of a new virtual machine's memory. A server that has filled its page cache does not pay it.
- **The tail: slow hosts, and the largest leader in the burst,** which ran or was runnable on 2 cores. Its work has to be spread, and backlog has to yield to live events.

## After the changes

Two more questions needed the full fan-out. Does an I/O thread carry the largest leader through the burst, and does a spread backlog protect live events? What does the release's package give, and is its catch-up within P4's 30 s?
Each column had other machines, so **none is a clean comparison**. No run had a violation, and none passed.

| `consortium.toml` | `6391ee76`, as above | `47da64c9` without LTO | The package of `d0bd2992` |
|---|---|---|---|
| New | | Huge pages, I/O threads | Also fewer rounds, overload control and profile-guided optimization |
| Steal time, cores; round trip between hosts, p50 and p99, ms | 55; 3.3, 36 | 64; 4.1, 36 | 109; 5.9, 74 |
| Deliveries per CPU-second; times the limit of 60 µs | 5,385; 3.1 | 4,630; 3.6 | 5,269; 3.2 |
| Commit, typical and slowest 1%, ms | 85, 182 | 88, 172 | 101, 324 |
| Delivery, typical and slowest 1%, ms | 141, 225 | 148, 240 | 161, 354 |
| Burst p99; revocation enforcement, ms | 545; 1,190 | 342; 246 | 676; 1,057 |
| Busiest thread, cores | 0.64 | 0.52 | 0.42 |
| 99% delivered, by receiver: half; 90%; the last, ms | 218; 247; 350 | 233; 251; 303 | 342; 395; 1,245 |
| Leaders of the first 90%: computing or runnable; on disk; waiting, % | 23; 1; 77 | 29; 1; 70 | 32; 2; 66 |
| Steal time on the hosts of the first 90%; of the last 10%, cores | 0.49; 1.46 | 0.76; 1.15 | 1.38; 1.80 |
| Waiting for a CPU, first 90%; last 10%, cores | 0.03; 0.13 | 0.05; 0.09 | 0.09; 0.16 |
| Share of user code in leaders' CPU time | 71% | 74% | 63% |

On one machine, huge pages alone gave 1.09 in three alternating pairs of passing runs: 4,303, 4,652 and 4,860 against 3,812, 4,261 and 4,448. **This workload shows no gain in CPU time at the full size.**
The last column's followers, whose work hardly changed, used 10% more than the first column's, which suggests that its hosts were slower.

| `outage.toml` | `6391ee76` | With the spread backlog, without LTO | The package of `d0bd2992` |
|---|---|---|---|
| Steal time, cores | 52 | 74 | 56 |
| Deliveries per CPU-second | 4,647 | 3,625 | 5,443 |
| Catch-up, s | 23.8 | 34.3 | 15.7 |
| Other paths' delivery p99, s; by receiver: half, 90%, the last | 5.6; 5.5, 6.2, 14.9 | 2.8; 2.8, 3.2, 16.2 | 2.9; 3.1, 3.9, 6.2 |
| Revocation enforcement, s | 4.5 | 2.3 | 1.4 |
| Largest node, MiB | 1,180 | 1,144 | 997 |

The first and last columns had similar steal time, and differ by 1.17 in deliveries per CPU-second. Live events are still late for 14 s after the heal, and 68% of the late ones are at the largest station.

Two runs were wasted. One of `outage.toml` was stopped during its final check by a wait that was too short. A run of 0.3.0 on the last column's machines used a development build by mistake, so its 3,237 deliveries per CPU-second is no baseline.

## What stands in the way

- **CPU time is 3.1 times the limit, and the profile is flat.** No user function except signature verification has more than 4%. A delivery still makes [61 allocations and writes 4.7 KB](fewer-rounds.md), and followers use a third of the CPU.
  Single changes now give 1 to 9%. Halving the cost needs followers that store without applying, and one loop in place of the four machines' drivers. Neither is built.
- **Commit p99 is 119 ms on one machine, so hosts may add 31 ms.** A commit crosses between hosts four times in series, and one such round trip had a p99 of 36 ms or more in every run.
  A pass needs hosts without steal time, or shorter ticks, which cost CPU time. One station had 24 to 53% of the late events; it is probably a distant one, with less to spare.
- **After a partition the largest station has too little CPU time** for its backlog and live events together: see [backlog.md](backlog.md).

## What the bug fixes cost

`bench run workloads/sparse.toml --size small` on an idle 32-core machine, alternately, three times each: 4,428 deliveries per CPU-second (4,387 to 4,607) at 6a960ba3, and 4,384 (4,323 to 4,656) at 39d16080. Commit p99 was 120 to 121 against 123 to 124 ms.
The three runs of 39d16080 failed `min_valid_commit_fraction`, because that build refused the generator's redactions ([the cause](bugs/body-of-other-action.md)).
