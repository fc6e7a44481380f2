# Overload: refusals on arrival, a low priority for the backlog, and a limit per person

The aims are 85% goodput, recovery within 5 s of the ideal and revocations in 250 ms at 2 and 5 times the capacity, and a commit p99 of 150 ms beside one person's flood.
**The last is met. At 2× the others are near their limits, and at 5× they are missed.**

All runs used `overload.py` and `runaway_sender.py` on a shared 32-core machine at a load of 130 to 340, with several builds running at the same time on separate CPUs.
In the earlier runs the machine also had about 4 cores of steal time. Each figure is one run, and equal builds differ by about 10 points of goodput.
Three organizations on two cores carried 14,000 events/s with a delivery p99 of 645 ms, and peaked at 18,000 with deliveries 6 s behind. The tables take 13,500 or 15,000 as the capacity. Against the peak, every goodput is a sixth to a quarter lower.

## Where the time went

Goodput held for the first 6 s of a burst, and then fell to a third.

| Cause | Evidence |
|---|---|
| The workers took the CPU from the event loop and the apply thread | Revocations took 1 to 5 s, although they bypass the queue |
| Clients took the slow leader for hung, and moved to followers, which forward each request alone | A log in the SDK showed 21 such verdicts and 31 timeouts with a move. Socket writes rose from 1,000 to 9,000 per second |
| A cycle took its bytes from the queue first, and shed the stale events afterwards | Read from the code: at 5×, four fifths of a cycle would be empty |
| Everything waited the full second before it was refused | The same |

## Options

At 2×, with steal time, in the order tried. Rows below the second include it.

| Change | Goodput of 13,500 | Revocation p99, ms |
|---|---|---|
| None | 59% | 2,458 |
| Refusal on arrival, stale events outside the cycle, and old bases in memory | 70% | 2,949 |
| Refused connections stay on the event loop | 80% | 2,851 |
| 3 cycles of 256 KiB; of 128 KiB | 92%; 71% | 827; 836 |
| 3 cycles of 256 KiB, workers at nice 4; at nice 9 | 73%; 69% | 1,130; **121** |
| Usual cycles, workers at nice 9, connections on the event loop | 72% | 352 |

Without steal time, and with the low priority only under a backlog:

| Change | Goodput of 15,000 | Revocation p99, ms | Recovery, s (ideal 19) |
|---|---|---|---|
| None | 73% | 2,523 | Over 32 |
| Cycles from 640 KiB (at 2 × 13,500) | 92% | 522 | |
| Cycles from 256 KiB (built) | 94%, 85%, 81% | 249, 185, 291 | 27, 25.5 |
| The same at 5× | 65% | 371 | |

The priority is what reserves capacity: the backlog forms at the slowest stage, and that stage now comes before the Raft log. Clients then stay with the leader.
The Rust SDK also no longer leaves a node after a timeout if that node has answered within a third of the timeout. That was not measured by itself.

**The low priority costs throughput where other programs compete for the CPUs.** One station at 2 × 23,000 reached 89% and 94% without it, 83%, 87% and 76% with it, and 79%, 81% and 88% before all changes.
`bench station --mode batch` lost 10% to 27% on this machine. So it applies only to a queue that needs 150 ms to drain, which a bounded number of writers rarely causes. That condition came last and has only a unit test.

`locate_commit` had 12% of a leader's samples in [an earlier profile](sequencer.md#repeats). The measured builds kept a realm's recent commits for up to 180 s while many commits had old bases, and the share was 0.1% of all nodes' samples in a burst.
A unit test then showed that the list never shrank again. [The corrected rule](experiments/backlog-bases.patch) passes clippy, but its test has not run, so **it is not in the product**, and long recoveries may be slower than in the tables.

## One person's flood

| Design | The flood, events/s | Others' commit p99, ms |
|---|---|---|
| No flood | | 117 |
| Fair queues only | 25,000 | 598, 527, 514, 575 |
| 5,000 events/s, and a [fixed window](experiments/fixed-person-window.patch) of 640, 256 or 96 KiB for the rest | 23,000; 16,000; 10,000 | 201; 154; 152 (with steal time) |
| The same limit only under a backlog, and a window that follows the latency (built) | 19,000 | 136, 128, 138 |

A plain rate limit, and the fixed window, would also slow a person whom the node can serve: by its exponents, `agent-swarm.toml` has persons above 5,000 events/s.
The person is the one that the request's first signer claims. A false claim can move that person's requests into the window, where each connection has its own share.

## Credits were not built

The SDKs' windows already stop retries and a single client's new writes: they shrink by each refusal and by delay. The generator's first attempts bypass the window, because each stands for a client of its own, and no credit can reach a client before its first request.
A delayed refusal would slow retries too, but by calculation they are only a sixth of the refusals at 5×.

## What stands in the way

- **A request costs about 9 µs** of the event loop on this machine before it is queued or refused, in HTTP, decoding, the sequencer and socket calls. At 5× that is a third of the two cores. Refusing before decoding needs the fair share on the connection's thread.
- **Events for other stations drain last.** They were a fifth of the commits during a burst, and a third of the whole run. Send windows are at their minimum, each such event passes three cycles, and about a tenth of the verified events were shed while they waited for a window.
  The last 12 s of a recovery ran at 10,000 events/s in 200 to 300 small cycles per second. Holding events for their window before verification would address both.
