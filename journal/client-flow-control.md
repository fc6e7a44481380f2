# Flow control in the SDKs

## The problem

In 0.1 only the benchmark's generator paced its retries, so the benchmarks hid what users got. The Rust SDK signed and sent every write at once and retried each on its own timer. Python and TypeScript queued 100,000 writes per realm, which on a small node is 40 s of work. Every timeout included the upload, so concurrent large writes on a slow link all timed out. A stopped node cost each client its whole request timeout.

## Options

The rejected options were reasoned through, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What happens to excess writes | Refused at once, above a limit that falls to 2 s of work | Waiting: callers then hold the memory. A small fixed limit: it breaks a burst of 100,000 writes, which worked. Serving the newest first: it starves closed-loop writers on a slow link. |
| The unit of control | One station | The connection: a stalled station would fill the window. The realm: 1,000 realms would have 1,000 minimum windows. |
| Retry budget | One probe until any request succeeds, as in the generator | A token bucket: when it is empty after an outage, retries wait although the station is back. |
| Hung node | Probe all endpoints after 250 ms of silence | A short timeout: a write may rightly wait 4 s for another station. An HTTP/2 ping: a proxy answers it. |
| Unknown realm | `unknown`, at once | `refused`: no leader can rule out that its predecessor had the realm and forwarded a copy. The SDK knows its own copies, so it can refuse. |

## Measurements

`experiments/client-overload/run.py` on 8 AMD EPYC cores. The node has one core, shared with 3 busy loops for Rust and 31 for the others. Each run measures capacity with 4,000 closed-loop writers for 10 s, offers a multiple of it for 30 s, then 0.3 times it. The 0.1 rows use the same server and ran once, after the others. Memory includes the script's samples.

| SDK | Capacity, events/s | Load | Goodput in each run | Peak MiB | p99 in overload | Normal p99 after |
|---|---|---|---|---|---|---|
| Rust 0.1 | 23,051 | 2× | 3%, and 1.4 million unknown outcomes | 10,368 | 47 s | Still 33 s after 12 s |
| Rust | 21,888 to 27,291 | 2× | 124%, **80%**, 108% | 552 | 2.4 s | 3 s |
| Rust | 21,211 to 22,092 | 5× | 118%, 104%, 111% | 573 | 2.3 s | 4 s |
| Python 0.1 | 2,432 | 2× | 101% | 214 | 24 s | Still 20 s after 12 s |
| Python | 2,080 to 2,976 | 2× | 92%, 111%, 106% | 72 | 2.4 s | 3 s |
| Python | 1,888 to 2,400 | 5× | 138%, 93%, **81%** | 73 | 2.6 s | 3 s |
| TypeScript 0.1 | 2,208 | 2× | 115% | 289 | 20 s | Still 15 s after 12 s |
| TypeScript | 1,474 to 2,400 | 2× | 108%, 159%, 104% | 195 | 2.4 s | 3 s |
| TypeScript | 1,760 to 2,176 | 5× | 110%, 112%, 158% | 199 | 2.6 s | 2 s |

Two of the 18 runs miss the target of 85%. The capacity of this starved node varies by up to 60% between runs, which also explains the figures above 100%; I did not show that it explains the two misses. No new run had an unknown outcome.

With 7 busy loops (6,144 events/s) and 5× load, Python reached **56%**. Its one thread then has to start and refuse 30,000 tasks a second beside the real work, which is the likely limit. Memory and recovery held.

The mechanisms were not switched off one by one. The 0.1 Python and TypeScript SDKs, with 8 batches in flight and a fixed queue, show their parts roughly: a bound on what is in flight keeps the goodput, and the adaptive backlog gives the recovery.

| Case, run once | 0.1 | Now |
|---|---|---|
| 32 concurrent Python posts of 1 MiB at 20 Mbit/s | All unknown after 30 s | 14.6 s; the link needs 13.4 s |
| `post --lines` of 4.8 MB at 4 Mbit/s | Unknown after 30 s | 10.7 s; the link needs 10 s |
| First endpoint stopped, a follower: three SDKs and the CLI | 6 to 10 s | 0.52 to 0.54 s |
| The same, the leader | | 0.9 to 1.2 s, with the election |
| A workload with `submission_timeout_ms = 1000` and `wrong_realm` | Set-up never ended | Passes in 31 s |

## Wrong guesses

- My first load scripts yielded to the event loop at every tick. In Python the arrivals then slowed to the SDK's pace, and the report showed 92% goodput with a p99 of 59 s that was all the script's own delay.
- One whole core gave 126,000 events/s, so the load script, not the node, would have limited a 5× run. Hence the busy loops.
- Bounding submissions was not enough in Rust: each write of a burst first fetched, and retried, its own head or circle secret. Concurrent writes now share that read.
