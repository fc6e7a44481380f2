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
**The target of 250,000/s is missed by 2 to 2.5x.** Not tried: store appends on a thread of their own, and refilling the window while a batch is applied.

| 3 million events, own | Result |
|---|---|
| Joiner killed after a third | 39 s; the new process verified 2.1 million events |
| Source killed after a third | 34 s |
| 1 Gbit/s | 33 s, so the CPU is the limit |
| 10 joiners of one core on 6 CPUs, all other nodes on 2 | 95 s, p99 1.12x |

Half of the live events cross a 40 ms link, and they set the p99. For the other half it rose by up to 1.28x with one joiner, and 1.68x with ten.

A restart with 30 million events and 5,000 other realms took 0.75 s for a mirror and 3.1 s for the station's leader (shared, files in memory).

## First contact with 5 million revocations

`bench replay --events 6000 --members 80 --revocations 5000000 --rate 200` took 229 s (own) and 245 s (shared), against under 2 s with 500 revocations.
The joiner peaked at 1,052 MiB and used 83 CPU-seconds, and the station 172. With the former timeout of 1.5 s per request it had not finished after 180 s.

- The chain is walked backwards to find its start and then fetched again in parts, so each entry travels twice, 16,384 per round trip.
- The source finds each entry through the index, about 10 us in `pread`.
- Every entry stays in the joiner's revocation index, about 200 bytes at the peak. **Memory does grow with revocation history**, and a restart loads the chain again.

Requests by position, as for history pages, would remove the first two costs. The third needs the index on disk.
