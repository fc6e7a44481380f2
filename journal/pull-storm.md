# A leader change without a storm of pulls

## Problem

With 300 organizations, `workloads/incident.toml` had a delivery p99 of 52 s. In the burst one copy of the widest realm is 4.2 MB/s, so 17 relays take 71 MB/s of the station's 125, before circle
bodies and receipts. Any extra copy fills the link. The relays are then late, so their targets pull from the station too, and it never recovers.

## Reproducing it on one machine

The collapse depends on the load of the station's link, not on the width. 42 organizations with a burst of 1,120 events/s and links of 70 Mbit/s have the same load, and fit 8 cores (`experiments/scale/incident-narrow-links.toml`).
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
| The leader serves only its relays; a relay that is far behind declines | 471, 471, 573; every limit met | 0.9, 1.1, 1.1 | 10 |

Changes within a row were not measured one by one, with one exception: the second row without the third level had 979, 942 and once 14,290 ms, a collapse. A station whose relays stay late now adds the level whatever its setting.

## The full size

One run without the last two rows, on 72 machines with 37 cores of steal time: delivery p99 950 ms, 2.8 s in the burst, catch-up 14.9 s, 679 MiB. **The limits are still missed.**

- The new leader's machine had the busiest tunnel, and a Raft round there took 118 ms. Members that were served directly after a report could add as many bytes as the tree, so with three levels none are.
- The slow receivers end the catch-up. In a copy with 14 organizations it took 8 and 12 s and was short of CPU time: beyond 65,536 events each follower pulls from its gateway, which is two thirds of all pages.
  Copies would cost less CPU time, but twice the bytes on the link that Raft uses. That was not tried.

## A cascade

`workloads/cascade.toml` heals a partition as the leader dies. Its limits were set before its first run, and **its latency limits are missed**: the held-back events arrive at once, and other members are seconds late while the tree carries them.
Its trace showed a relay that was 1,000 commits behind, a leader that served 9 MB of history in its first second, and evidence that counted as pushed although no session existed.
With those three fixed, the delivery p99 was 2.7 to 4.8 s in five runs, against 6.7 and 3.2 s before, which is within the noise. The fetches of evidence fell only from about 41,000 to 36,000.
The servers were short of CPU time in all of them. Restarting the 2 s wait for evidence with each applied commit, to avoid second copies, gave 8.4 s in one run and was not kept.

## Outage, replay and evidence

- With 9 organizations at 7,000 events/s on 6 cores, the outage took 17 s to catch up. Commits were as late as deliveries, so that time is the commit of what clients held back, not the pulls.
- A replay spends 18 µs of CPU time per event with IFMA and 22 without, so four vCPUs cannot reach 250,000 events/s even with no serial stage. That stage takes 5 µs and is idle a quarter of the time.
- `bench evidence --servers 75` takes 5.1 to 5.4 s, against 4.5 to 5.2 s before this entry and other changes of the same day. Page faults and the page cache are over a third of its CPU time.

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
