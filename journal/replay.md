# Replay of a long history

All runs use `realmlog bench replay` with 4 cores, 2,000 live events/s and no violations. "Shared" is a 32-CPU AMD EPYC VM with a load average
of 60 to 800 from other work and its data on tmpfs, so fsync was free. "Own" is an otherwise idle 8-CPU EPYC VM with a disk; such VMs differ in speed by up to 2x.

## Getting 30 million events into a station

The generator of `bench verify` streams its batches into a mirror ledger, whose checkpoint names no Raft position: 585 s and 13 GB. Nodes take hard links to it.
Installing it before the first start failed: a replica that joins with an empty log resets its ledger, and only the leader kept the history.
The station now forms first and replays its short Raft log over the installed files.

## Attempts

The first profile had the serial stage (reducer, digest, store) busy 72% of the time and 2.2 of 4 cores in use. SHA-256 was a fifth of that stage,
and `memmove` and the dictionary about a quarter.

| Version | 30 million, shared | 3 million, own, alternating |
|---|---|---|
| One page per transfer to the applying thread, 24 MiB in flight | 313 s, 96,000/s, 282 MiB, p99 1.02x | 106,000, 116,000, 124,000/s |
| Up to 6 pages per transfer; prefetch of index slots, dictionary slots and bodies | 294 s, 102,000/s, 289 MiB, p99 1.04x | |
| The same with 44 MiB in flight (kept) | | 135,000, 124,000, 127,000/s |

Together they gain about 10% for 85 MiB, which is close to the noise; they were not measured one by one. The guess that the serial stage alone was the limit
was wrong. The joiner spends 16 to 26 us of CPU per event, so four full cores would give 155,000 to 250,000/s, and it still uses little more than two.
That version missed the target of 250,000/s by 2 to 2.5x.

| 3 million events, own | Result |
|---|---|
| Joiner killed after a third | 39 s; the new process verified 2.1 million events |
| Source killed after a third | 34 s |
| 1 Gbit/s | 33 s, so the CPU is the limit |
| 10 joiners of one core on 6 CPUs, all other nodes on 2 | 95 s, p99 1.12x |

Half of the live events cross a 40 ms link, and they set the p99. For the other half it rose by up to 1.28x with one joiner, and 1.68x with ten.

A restart with 30 million events and 5,000 other realms took 0.75 s for a mirror and 3.1 s for the station's leader (shared, files in memory).

## The second round

Single runs of 2 million events on the shared machine, with its data on disk, at load averages of 40 to 130. Each row includes those above it and
other work on the ledger, so small differences mean nothing. The rates include about 3 s for the first 22,000 evidence objects.

| Version | Events/s | CPU-seconds of the station |
|---|---|---|
| Before | 88,000 | 15 |
| Stage 1 of the [second design of the check](check-speed.md) | 124,000 | 24 |
| 96 pages in flight instead of 40; only missing evidence is looked up; organizations are copied only when they change | 45,000 | 99 |
| At most 32 MiB of unanswered requests; a literal cache without a lock; 96 commits reduced together | 127,000 | 17 |
| The applying thread takes the next page itself | 147,000 | 13 |

- Nearly every page names a new revocation or grant, so it waits for several round trips. The larger window alone was a wrong guess: it exceeded the
  source's budget of 48 MiB per link, 3.4 million events were verified, and the source's 16 threads spent about 40% of their time on one mutex.
- The applying thread was idle 22% of the time, and 16% after the last row. It shared its core with the verifying threads, so four cores now run three of them.

**30 million events took 164 s (183,000/s), so the target of 120 s is missed by 1.4x.** The joiner used 555 MiB and 2.7 cores, and the live p99 was 1.05x.
The limit is the serial stage, about 5 µs per event, of which the store takes half. Not built: store appends on a thread of their own, for which rules V6 and V7
need a view of the commits that are not stored yet, and keeping a page's hashes while it waits for evidence. At 14.7 µs per event, four full cores give 272,000/s.

Ten joiners of 3 million events, on 24 CPUs, took 45 to 70 s. The live p99 was 1.02x on tmpfs, and 1.03x, 1.03x, 1.08x, **70x and 129x** on the disk that
all nodes and other work shared. The cause of the two stalls is unknown; a probe of fsync latency ran only beside later runs, and saw at most 44 ms.

## First contact with 5 million revocations

`bench replay --events 6000 --members 80 --revocations 5000000 --rate 200` took 229 s (own) and 245 s (shared), against under 2 s with 500 revocations.
The joiner peaked at 1,052 MiB and used 83 CPU-seconds, and the station 172. With the former timeout of 1.5 s per request it had not finished after 180 s.

- The chain is walked backwards to find its start and then fetched again in parts, so each entry travels twice, 16,384 per round trip.
- The source finds each entry through the index, about 10 us in `pread`.
- Every entry stays in the joiner's revocation index, about 200 bytes at the peak. **Memory does grow with revocation history**, and a restart loads the chain again.

Requests by position, as for history pages, would remove the first two costs. The third needs the index on disk.

## The third round

The same 32-CPU VM with data on its disk. No other benchmark or compilation ran meanwhile, but tests on a few cores could. Control periods were 10 s, and no run had a violation.

| 30 million events, 4 cores | Seconds | Joiner, MiB | Live p99 |
|---|---|---|---|
| Commit 79ce6bb with frame pointers, profiled for 5 s | 101 | 681 | 0.99x |
| Commit 70cfd27 at 1 Gbit/s | 107 | 845 | 1.01x |
| Commit 634a77f | 94 | **1,067** | 1.00x |
| The same with a patch that limits the pacing (applied later) | 99 | 577 | 1.02x |

**The 120 s are met without new work on the replay path**: the earlier 164 s came from the overloaded machine. The joiner spends 9.3 to 10.6 µs per event.
The serial stage is busy 94% of the time at about 2.9 µs per event, 60% of it in the reducer, and a fifth of the four cores is idle.

**The 1 GiB was missed in one run.** A checkpoint's [gradual write-back](write-back.md) can last 30 s, and the index keys that arrive meanwhile, 600,000 per second, stay in memory.
The patch ends a mirror's pacing at 2 million keys. It is not applied because it came after the code freeze: it has one run, no test and no run with ten joiners,
whose write-back it would speed up. The length of the checkpoints without it was not sampled.

Ten joiners of 3 million events with `--cores 2` took 31 and 35 s with a live p99 of 1.05x and 1.09x, and 32 s with 1.01x on an earlier build of this round. For the events without link delay it was 1.19 to 1.77x.
The stalls of 70x and 129x did not recur. The joiners write 14 GB at 520 MB/s to the disk that also holds the station's Raft logs, and such a virtual disk has
[fallen to 400 MB/s](write-back.md) after 10 to 12 GB. That is the likely cause, but it was not reproduced.

One restart with 30 million events and 5,000 other realms took 0.64 s for the member and 1.04 s for the station's leader, with a warm page cache.
