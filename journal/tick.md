# One tick per node

Replaces the token bucket of [flush-tick.md](flush-tick.md) and the separate pacing of station cycles, publishing and intake.

## Problem

With 300 organizations most connections, realms and Raft rounds carry one event at a time. The profile of `747dab0` was wake-ups, socket
calls and hand-offs between tasks, not signatures. Four stages each had a timer of their own, so an event waited at every one of them, and
each arrival still woke the node.

## Options

| Option | Outcome |
|---|---|
| Rewrite scheduling and federation as state machines without I/O, in one loop | Not built. A skeleton needed 94 µs per delivery against 341, but it has no catch-up, relays, transfer or recovery, and the fixes for wrong answers were changing the same files |
| Keep the tasks, and let one tick decide when sockets are read and written | Built. It removes the four timers and the wake-ups per arrival |

The second option leaves out what only the first gives: a deterministic simulation, and more cores carrying more for one organization. The simulation was later built another way: [simulation.md](simulation.md).

## What each change gains

`sparse.toml` scaled to 20 organizations on one machine of 8 cores, in alternating pairs. The machines' speed varied by 25%, so only pairs are compared.

| Change | Deliveries per CPU-second | Latency | Kept |
|---|---|---|---|
| The tick, with deferred socket reads | 1.25 to 1.67× | | Yes |
| Small intake batches on the runtime's thread | +4% | | Yes |
| Copies for a follower without readers wait for another frame | +3% | | Yes |
| Evidence waits for another frame | None measurable | | Yes |
| Responses that missed their tick are read on arrival | | Commit p99 from 136–139 to 129–132 ms | Yes |
| Runs for members wait for another frame | 0 to +3% | +13 ms | No |
| Publish on every second tick | +1 to 2% | +20 ms | No |
| Transparent huge pages | None | | No |

Other workloads, scaled to the same machine, against `747dab0`:

| Workload | `747dab0` | With the tick |
|---|---|---|
| `consortium.toml`, 20 busy organizations | 5,915 to 6,541, failing | 7,374 to 7,452, passing |
| `agent-swarm.toml` | 4,366 to 4,423, failing | 4,569 to 4,595, failing |
| `bench load` at saturation | 18,523 to 18,841 | 21,654 |
| `bench station`, CPU per event | 38.5 µs | 37.4 µs |

## A rejected feedback rule

With 300 organizations a large leader's tick takes several milliseconds, and commit p99 was about 200 ms. The guess was that shortening the interval by the
tick's duration would restore the budget ([the patch](experiments/tick-work-feedback.patch)). It did the opposite. Shorter intervals made more ticks, which
made more work:

| 300 organizations, same machines | Deliveries per CPU-second | Commit p99 | Delivery p99 | In the burst |
|---|---|---|---|---|
| Shortened run, interval from the round trip | 4,452 | 219 ms | 324 ms | 729 ms |
| Shortened run, with feedback | 4,152 | 235 ms | 492 ms | 2,556 ms |
| Full run, with feedback | 4,089 | 230 ms | 713 ms | 16,253 ms |

## The full size

On the same machines, `747dab0` reached 3,833 deliveries per CPU-second and the tick 4,539 and 4,070, against a target of 12,000. [performance.md](../docs/performance.md) has the runs.
The gain is smaller than with 20 organizations, because fewer events share a socket write.

## Where the time goes at the full size

An instrumented build logged each leader's barrier, Raft round and tick every second, beside each machine's CPU use, in an 80 s run with the burst and no crash.

| | Median leader | Leaders on the busiest machines | Those in the burst |
|---|---|---|---|
| Read barrier, ms | 5.0 | 10 to 15 | 100 to 390 |
| Raft round, ms | 7.1 | 12 to 20 | 75 to 200 |
| Of which fsync, ms | 0.9 | 1.2 to 2.1 | 1.2 to 2.1 |

The guess was a saturated leader thread. It was not: all leaders of one machine slowed together, with half its cores idle and its network tunnel at 0.7 of a core.
Sibling traffic is 70% of all bytes, and copies are about nine tenths hashes, signatures and random bodies, so compression was not tried.
Even the median station had 3.5% of its commits above 150 ms: a twentieth of the organizations are 80 ms away, and that path needs about 133 ms before any queueing.

## Second round of changes

Two builds ran **at the same time** on one machine, each with 12 organizations and 2 ms between siblings. Two copies of one build then agree within 0.1%, where consecutive runs differed by 40%.

| Change | Deliveries per CPU-second | Other effect | Kept |
|---|---|---|---|
| Propose peers' entries during the barrier; own entries join the next round | −1.5%, −3.3% | Median commit 30 ms lower on an overloaded machine, 2.6 ms on a quiet one | With the next |
| That proposal is the barrier | Not measured alone | At the full size, read rounds fell from 11,500 to 4,400 per second | Yes |
| Followers store copied bundles without checking them | About +1% (from profiles) | | Yes |
| Cursors and comparisons wait for another frame; notices share a timer | Not measured alone | With the barrier, socket writes fell from 422,000 to 385,000 per second | Yes |
| Prefetch the stream dictionary's slots | About +0.4% (from profiles) | | Yes |
| A follower's copies bypass the page cache ([patch](experiments/follower-direct-writes.patch)) | About +1%: the writes saved 2.2%, and redactions then read the disk for 1% | Blocks on the device | No |
| jemalloc without decay, one arena and a larger thread cache | +1.0% | Keeps memory | No |
| Transparent huge pages; thin link-time optimization | −0.3%; +0.8% | | No; already on |
| **Profile-guided optimization** (`scripts/build-optimized`) | **+16%** | A second build and a training run | Yes |

Together, without the last row, they gained nothing at the full size: 4,468 before and 4,477 after, because work that landed meanwhile cost as much, such as the log's position marker at 1.5%.
Delivery p99 went from 246 to 236 ms, and commit p99 from 187 to 183 ms, in one run each on different machines. That a compiler's code layout gains more than all the rest fits the flat profile: each tick runs about 2 ms of cold code.
The profile is not committed, because it is tied to one compiler version and goes stale silently.

On `hub.toml`, the tick failed at 90,000 events/s where `747dab0` passed, with a commit p99 of 152 ms and no thread above 0.4 of a core. A distant organization divided its budget by three, although the station takes a full interval.
It now takes half of what that leaves. The budget uses the shortest round trip, so that congestion cannot shorten the interval as the rejected rule did. Copies also have a lower priority than Raft entries now; that was not measured alone.

## Passing the commit limit

With profile-guided builds, the full size missed mainly commit p99, at 159 to 163 ms. Counting slow commits by signer and station showed two classes: a near signer with a distant station, and the largest stations.
For the first, the deadline after which a response is read on arrival came 10 to 18 ms after a tick, so a response that had just missed that tick waited for nothing.

One run each of 100 organizations on 24 machines, at the full size's load per machine, without profile-guided optimization:

| Variant | Commits above 150 ms | Commit p99, ms | Deliveries per CPU-second | Steal, cores |
|---|---|---|---|---|
| Intervals of 27 ms, and 10 ms at distant organizations; two runs | 1.57%, 1.54% | 155, 155 | 4,639, 4,616 | 11, 11 |
| 22 ms and 5 ms; the deadline follows the tick | 0.49% | 143 | 4,275 | 11 |
| The same with 20 ms | 0.37% | 140 | 4,226 | 9 |
| 22 ms, falling to 15 ms at 16 MB/s, where every second tick publishes | 0.17% | 136 | 4,317 | 8 |
| The same, falling to 15 ms at 10 MB/s | 0.27% | 139 | 4,268 | 10 |

The limit costs 7% of the CPU figure. Shortening only the busy nodes' interval is almost free, because they are few and their ticks are full; the last two rows' rule was kept in a simpler form.
Publishing on every second tick was left out: by estimate it saves those nodes a tenth of their socket writes. The rule differs from the rejected feedback in its sign near saturation, where the interval grows again.
The deadline's change was not measured alone. Ticks aligned between all nodes were considered and not built: an event that misses its tick then always waits a whole interval, which is worse at p99.

## The roofline and what remains

A delivery costs about 220 µs at the full size. Its signatures take 14 µs there, and the whole check 13 µs on a warm core, so the hardware would allow several times the target of 83 µs. The skeleton of one loop needed 94 µs without HTTP, churn, relays or checkpoints.

| Stage | Share of server CPU |
|---|---|
| Raft rounds and the station's apply, on three nodes | 21% |
| A gateway's sockets, TLS and wake-ups | 17% |
| A gateway's check and apply | 15% |
| Copies on two followers | 13% |
| Admission, receipts and HTTP | 10% |
| Evidence and notices | 9% |
| Checkpoints | 4% |
| Publishing | 3% |

The kernel's third is spread over these, and 6% is the first touch of pages in a new virtual machine. No user function exceeds 5%. Reaching the target needs every row cut by more than half:
followers that receive files instead of applying copies, a Raft loop of the project's own, and fewer than one socket write per two deliveries.
