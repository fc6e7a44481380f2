# A leader change without a storm of pulls

## Problem

With 300 organizations, `workloads/incident.toml` had a delivery p99 of 52 s. In the burst one copy of the widest realm is 4.2 MB/s, so 17 relays take 71 MB/s of the station's 125, before circle
bodies and receipts. Any extra copy fills the link. The relays are then late, so their targets pull from the station too, and it never recovers.

## Reproducing it on one machine

The collapse depends on the load of the station's link, not on the width. 42 organizations with a burst of 1,120 events/s and links of 70 Mbit/s have the same load, and fit 8 cores.
`relay.max_bytes_per_second` was scaled with the link, and a temporary patch logged every pull, page and assignment. 150 organizations on three machines showed nothing: the tunnel between them saturated before any fault.

## Steps

Each row includes those above it. The machines differ in speed by up to 2.5 times, so each figure is one run on another machine. None had a violation.

| Change | Burst delivery p99, ms | Catch-up, s | History served, MB |
|---|---|---|---|
| Before | 21,100 | 38 | 229 |
| Three callers per source; a new leader's listing is not pulled by relay targets; a third level; large organizations as relays | 3,129, 3,146, 1,028 | 1.0, 2.7, 1.1 | 32, 52, 23 |
| Followers keep the tree ready; probes wait for the head; a pull from a relay is not cancelled | 453 (the fastest machine) | 1.0 | 10 |
| The page of a gap passes the queued runs; replaced first sessions change no relay | 432 (the fastest), 1,319 | 1.0, 0.8 | 5, 15 |
| Small evidence requests pass them too | 754 (0.6 cores of steal time) | 1.2 | 8 |

Changes within a row were not measured one by one, with one exception: the second row without the third level had 979, 942 and once 14,290 ms, a collapse. A station whose relays stay late now adds the level whatever its setting.

## Wrong guesses

- **That a new leader's first run starts the relays.** It publishes runs of one event at first, which went to every member and showed each of them a gap.
- **That a probe shows a slow relay of the second level.** Its link from the station carries no runs, so the probe passed and the relay kept its group for 4 s. A probe now names the head.
- **That a history page can have low priority.** The page of a gap waited behind the failover's backlog, so each level received all of that before it forwarded any, 0.75 s per level.
- **That a third level is free.** With one burst of new signers (`bench evidence --servers 75`) it cost 13 to 23% more CPU time and 0.6 to 1.1 s, because every relay reads and serves the evidence. It now needs 3 s of load.
- **That sizing a replay's first pages from the claimed event count speeds up a join.** It filled the window 0.5 s earlier, but the join took 3.4 s against 3.3. It was not kept.

## Not built

| Option | Why |
|---|---|
| A cache of encoded pages | A source now builds a page for three callers, not 300, and each gets other bodies |
| A refusal that names other sources | Version 0.1 cannot decode it. Four random members reach everybody in a few rounds |
| Relays for realms of 17 to 100 members at lower rates | Each hop adds about 50 ms, and the main job has 15 ms to spare |
| Relays that push the evidence which they had to fetch | An estimated 15% of `bench evidence`. Pushed evidence is verified at normal priority, and names no realm for the next level |
