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

The second option leaves out what only the first gives: a deterministic simulation, and more cores carrying more for one organization.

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

## What remains

The profile is flat. The kernel takes 33% of server CPU. By stage, which overlaps with that: followers about 35%, Raft rounds 20%, sockets and TLS 17%, evidence 11%,
signatures 5%. With 299 peers and a 30 ms interval, a typical socket write still carries about one event, so the tick saves wake-ups but few writes: 66,000 became 48,000 per
second in `sparse.toml`, while station cycles fell from 5,400 to 2,150. Fewer writes need relays for small realms, or fewer copies per organization.
