# Replay of a history with uneven commits

## Problem

A server took 14 to 25 s to join a realm of 300,000 events that real traffic had committed, although `bench replay` did 320,000 events/s.
Unless stated, figures are single runs on one VM with 8 hyperthreads for all nodes and the generator, and a 40 ms round trip. It is slow: 0.1.0 replays its own history at 154,000 events/s there.
"Join" is `workloads/join.toml` cut to 8 organizations and 500 events/s.

A trace of every request showed the cause at once. A pull sized its ranges from the last page, and the first page was the genesis, so it asked for 1,024 commits. Those held
200,000 events. The source ended the page at 2 MiB, and the rest was requested only after that page had its evidence and was verified: 1,700 events per 150 ms, with idle CPUs.
The generated history hid this, because all its commits had one event. My other guesses, old bases and redactions in the serial stage, are together about a tenth of that stage.

## Attempts

Each row includes those above it. The mixed history of `bench replay` alternates commits of 1 to 3 events with bursts of up to 1,000.

| Change | Join | 3 million mixed events |
|---|---|---|
| Before | 24.4 s | |
| The rest of a short page is divided when the page arrives, sized by that page | 4.7 s | |
| The window grows on arrival; 16,384 objects of evidence at once; no wait for the evidence of runs behind the gap (not measured one by one) | 2.9 s | 70,000 and 75,000/s |
| Sizes are the mean of about 16 pages, and the rest of a full page is halved | | 141,000 to 151,000/s (five runs) |
| Prefetching 1,024 entries of a commit instead of 192. Not kept: the live path shares that limit | | 3.5% more in three alternating pairs |

- Sizing the rest by the short page was wrong for bursts. One large commit turned the quiet commits after it into a request each, and the average page held 230 events.
- The second version hung a follower for good in its first long run. Gaps can overlap once a page is discarded, and the rest of one replaced a longer one. A randomized test of the plan now covers this.
- Not built: asking the source for the entry count of each commit. It would be exact, but the estimate must stay for sources of version 0.1, and the serial stage is now busy 90 to 95% of the time.
- A mirror can end a page only at a stored certificate, so pages from it overlap. The simulation keeps that below twice the bytes.

The serial stage takes 6 µs per event on that VM: the reducer 2.7, the store 2.3 and prefetching 0.5. Its profile is flat.

## Result

The reduced join took 2.9, 2.7 and 2.8 s, against 27.0 s for 0.1.0. **Both targets were missed on an idle 32-vCPU machine** (steal below 0.01 cores during the joins):

| | Three runs | Target |
|---|---|---|
| `join.toml`, small | 5.7, 5.2, 5.2 s | 4 s |
| 3 million mixed events | 172,000, 168,000, 167,000/s | 250,000/s |

Those runs were not traced, and 0.1.0 was not run beside them. For the join, I suspect the source: one follower serves every page, at about 4 µs per event, on the
few cores of its organization. Spreading pages over all followers is untried. The replay needs a faster serial stage. At this rate 30 million events would take 180 s; that was not run.
