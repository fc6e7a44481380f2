# I/O threads for a wide fan-out, and the writes of a leader

## Problem

With 300 organizations, the largest leader's event loop used 0.61 cores, and 0.65 in the burst, when the node was computing 96% of the time ([where-time-goes.md](where-time-goes.md)).
In a local profile of one station with 149 peers, connections were 51% of that thread. I/O threads existed, but did not help:

- A node with 2 cores had none, and every node of that workload has 2.
- The tick woke the readers and opened at once. Readers on another thread missed it, so their input waited a whole interval.
- The interval grew with the traffic to prevent saturation, however many threads shared it.

## What each change gains

Each row is one pair of federations that ran at the same time, at a load average of 320 to 470. The workloads are in [experiments/fan-out](experiments/fan-out), with the switches that separated the changes.

| Change | Workload | Before → after | Deliveries per CPU-second |
|---|---|---|---|
| The tick waits for the I/O threads' reads | `three.toml`, threads forced on; both pass | Commit p50 39 → 27 ms, p99 137 → 116 ms | 0.953 |
| | `sparse-16.toml`, threads forced on, starved; both fail | Commit p50 144 → 148 ms | 0.972 |
| No keepalive for a lazy frame, or after one | `mesh.toml`; both fail | Keepalives 5,103 → 1,378; all writes −5.4% | 1.045 |
| All, with one I/O thread on 2 cores | `wide-hub.toml` × 0.8, starved; both fail | Commit p50 274 → 216 ms, delivery p50 362 → 301 ms; all writes −13% | 0.987 |
| All, where no I/O thread starts | `sparse-16.toml`; both fail | Commit p50 95 ms in both | 0.992 |
| The interval divides the traffic by the I/O threads | Not measured | By calculation 15 ms instead of 30 at 80 MB/s with 4 threads | |

The 1.045 comes from a run that was limited by the disk, and is more than the saved writes explain. The last pair includes the [publisher's new hold](publisher.md), which made 1.4% more signatures.

## When the thread of a 2-core node starts

| Rule | Outcome |
|---|---|
| As with more cores, at 60% busy | Not built. Busy time includes the wait for a CPU, so every node of an oversubscribed machine would start a thread that only costs CPU time |
| 35% busy and 6,000 socket calls per second | Built, and failed. A saturated event loop makes longer ticks and so fewer calls, and the thread did not start when it was needed most |
| The event loop's CPU time | Not built. It misses a loop that blocks on the disk, and a test of it depends on the machine's load |
| **35% busy and 128 socket calls per tick** | Kept. The average leader of 300 makes about 40 |

Siblings stay on the event loop of such a node, because a Raft message would otherwise wait behind the writes to all peers.

## At the full size

One run each of `consortium.toml`, on different clusters. The second build also has huge pages, and its machines were slower: the followers, which these changes hardly touch, used a fifth more CPU time.
So the rows show a direction, and not the gain of these changes alone.

| | `6391ee76` | `47da64c9` | Limit |
|---|---|---|---|
| Busiest thread, cores | **0.64** | 0.52 | 0.6 |
| The largest leader in the burst: event loop; I/O thread, cores | 0.65 | 0.34; 0.43 | |
| Delivery p99 in the burst, ms | **545** | 342 | 500 |
| Revocation enforcement, ms | **1,190** | 246 | 1,000 |
| Commit p99; delivery p99, ms | **182**; 225 | **172**; 240 | 150; 250 |
| Socket writes, millions | 45.6 | 44.4 | |
| Deliveries per CPU-second; steal, cores | 5,385; 55 | 4,630; 64 | |

The thread has a cost. The second and third leaders used 0.52 cores each before and 0.88 and 0.96 after, of which the slower machines explain about 0.1.
The rest is probably connection state that moves between cores, and ticks that no longer stretch. The I/O threads of the 270 other leaders used 1.6 cores together, of 108.

## What the writes carry

The counters `transport_organization_*_writes` of that run, for 63.8 million deliveries:

| Writes | Millions | Per delivery | What would remove them |
|---|---|---|---|
| Events, receipts, runs and 2.1 million notices | 26.1 | 0.41 | Routing through a few aggregating peers, for one more hop and tick |
| Lazy frames that left alone, by inference mostly evidence for members | 7.8 | 0.12 | The station could attach that evidence to its runs. It would then spend its own quota on another organization's pushes |
| Keepalives and pings | 0.7 | 0.01 | A longer timeout |
| Siblings and bulk links | 9.7 | 0.15 | Fewer Raft rounds and read barriers |

A pair of organizations has 3 writes per second on average, and a frame may wait 25 to 75 ms. Most frames therefore find no other one, and a better rule for each peer's hold cannot gain much.
Socket writes are 6% of the ordinary leaders' samples. Removing all lazy writes would save an estimated 3% of all CPU time, with their reads and TLS. TCP's own acknowledgements were not counted.

## What stands in the way of three times the rate

**That 8 cores pass three times the rate of 2 on `hub.toml` is not shown.** The shared machine gave a benchmark about 12 cores, and no run passed its latency limits. By earlier runs, 200,000 events/s need about 25.

In one starved run with `--largest-cores 8`, which committed 52,000 events/s, the largest leader used 1.31 cores:

| Threads | Cores | Work |
|---|---|---|
| Event loop | 0.25 | Half of it is the station's driver, with 23% in the `Sequencer`'s queues and repeats. Publishing is 12%, and the intake 9% |
| Apply | 0.22 | Serial |
| Three I/O threads | 0.29 | |
| Workers and others | 0.55 | |

Connections have left the event loop. It and the apply thread would each saturate at about four times that rate, so the next step is to divide those two by realm.
