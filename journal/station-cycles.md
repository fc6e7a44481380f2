# Station cycles: pacing, fairness and apply

All figures come from a shared 32-core virtual machine with a load average of 25 to 700, and most from one run.
They show directions only. No change here was timed alone on a quiet machine.

## How often to run a cycle

A Raft round costs 1 to 2 ms of CPU over three nodes whatever it holds (`raft-round-cost.md`).

| Rule | Result in `consortium.toml`, small |
|---|---|
| Each further request in a cycle delays the next by 2 ms, up to 10 ms | 105 cycles and 82 barriers a second per organization. It could not engage at 150 events/s, the rate of the full size. |
| A token bucket with a fixed 25 ms | Not built: it would add up to 50 ms where organizations are 1 ms apart. |
| A token bucket with 0.6 of the measured round trip, at most 25 ms (chosen) | 39 cycles and 43 barriers a second. |

Two uniform waits of up to 25 ms add about 36 ms at their 85th percentile, which fits a p99 of 150 ms when a twentieth of the
paths have an 80 ms round trip. The one run after the change had a p99 of 203 ms at a load average of 280, so that is unconfirmed.
A delay that gathers no second request refills the bucket; otherwise a client that waits for each answer would get 40 a second.
In the same change, grants began to share the next cycle's round, and a cycle to end in one flush instead of two.

A proposal could serve as the barrier for the organization's own realms, since the state machine checks revocations again.
It would save about 0.2 ms a cycle and only in cycles that forward nothing, so admission keeps its one rule.

## Leaves per signature

Calculated from 10 us per signature and 32 bytes per level. [station-pipeline.md](station-pipeline.md) has the later measurement.

| Leaves | Signing per event | Path in each stored and delivered entry |
|---|---|---|
| 4 | 2.5 us | 64 bytes |
| 16 (chosen) | 0.6 us | 128 bytes |
| 512 | 0.02 us | 288 bytes |

## Fairness across organizations

The first `bench revocation` run failed: a signer with no backlog got `overloaded` for 30 s. Its events shared messages with
its colleagues' backlog, and a station sees the whole organization as one sender. Three changes followed:

1. A window per station, with the rest waiting at the signer's leader in a queue that is fair per signer. The run then passed.
2. Peers together get a lane of their own. Before, a whole organization had the share of one local signer among 120.
3. The window shrinks while answers are slow.

Wrong guess: 2 and 3 were made to cure a p99 of 1 to 3 s, and did not. Splitting latency by path showed the cause in the benchmark:
each "light" signer sent 333 events/s, more than a backlogged agent's share, and fair queuing rightly slowed it. The benchmark now
spreads that traffic over 303 agents. What 2 and 3 gain by themselves is therefore unknown.

Byte bounds alone allowed 20 s of queue in the main job, longer than clients wait, so work went to events that had been sent again.
Events now also leave the queue by age.

## Applying on several threads (lost)

Apply is serial and was 57% of all CPU in `bench station --mode batch`. The commit "Try applying large proposals on several
threads" splits a proposal by realm over three threads. Alternating runs:

| | Events/s | CPU per event, three nodes |
|---|---|---|
| One thread (chosen) | 73,100 and 77,600 | 60 and 56 us |
| Three threads | 64,100 and 71,800 | 90 and 84 us |

The profile gained futex and yield time at the ledger's one writer and its index lock. A gain would need a writer per thread.
Large proposals still leave the async thread, so that a node with only one keeps answering revocations.

## A peer that did not lag

`bench revocation` first cut the lagging peer off from two stations only, and counted its backlog from receipts. It "caught up"
2 million events in 1 s, so it must have been fetching them from the third member. The peer is now cut off from all, and the
benchmark checks its heads. Figures from before that change are void.
