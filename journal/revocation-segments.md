# Revocation logs in segments

**Problem.** When 20,000 keys rotate at once, every node learns 40,000 revocation entries. With 300 organizations the whole federation stalled for 10 s, with a delivery p99 of 9 s.
Each 32-byte entry was an evidence object of its own in every message, Raft entry and record, and each copy was read back and hashed again. Only 64 entries were pushed, and the rest was fetched on threads of low priority.

A profile of 100 organizations of one node showed 38 extra core-seconds, or 9 µs per entry and node: 7.4 in hashing, 4.9 in hash tables, 4.2 in new pages, 3.9 in `memmove`, 2.6 in decoding and 2.1 in the ledgers' index.
Half of it ran on the history threads. Two SHA-256 blocks and four index insertions should take about 0.5 µs.

## Design

| Where | Before | Now |
|---|---|---|
| Push | The last 64 entries, at 105 bytes, tracked per entry and peer | One segment from the peer's last offer, up to 4,096 entries at 32 bytes, encoded once |
| Copy to siblings | Objects, and nothing of a fetched segment | The segment |
| Ledger | One record of 150 bytes per entry | One record per 128 entries. Each entry keeps an index key, because any entry can be a checkpoint and is asked for by its id alone |
| Proposal | Objects, hashed several times when they were read and again when they were applied | The stored segments with their last ids. Reading hashes one entry, and a repeated segment is skipped unhashed |
| A log of over 8,192 new entries | Loaded and replicated by the cycle | [Apart from the cycles](bugs/long-revocation-log-stalls-station.md) |

An entry is still hashed twice on each node and stored in both ledgers, the Raft log and the revocation index. One store per node was not built: the governed ledger must be a function of the Raft log,
and the mirror must survive that ledger's replacement. Both ledgers keep the old records until state-machine level 7, because a sibling installs the governed one's files.

## Measurements

All runs shared a 32-core machine at a load average of 21 to 175, and got 4 to 14 cores. The build had no LTO. **Latencies therefore follow the other load, and only CPU time, bytes and counts compare.**
One run each; none had a violation. Extra CPU time is that of the 13 s from the rotation, above the rate of the 7 s before, by `perf`. It includes the clients' retries.

| Workload | Version | Extra CPU, s | Of it hashing | Memory growth per node, MiB | Appended per node, MB | Objects served to fetches | Delivery p99, s (load average) |
|---|---|---|---|---|---|---|---|
| 100 organizations of one node | 8f410c18 | 37.5 | 7.4 | 41.5 | 20.1 | 4,772,238 | 7.6 (58) |
| | Segments | 21.6 | 2.5 | 14.5 | 10.6 | 6,931 | 6.3 (167) |
| | And the first revocations pushed whole | 15.4 | 2.1 | 11.3 | 10.8 | 149 | 0.51 (21) |
| 24 organizations of three nodes | 8f410c18 | 22.8 | 4.6 | 37.4 | 25.2 | 1,430,239 | 11.1 (175) |
| | Segments | Starved before the rotation | 1.6 | 20.2 | 18.9 | 298,828 | 7.7 (66) |
| | And the first revocations pushed whole | 13.3 | 1.9 | 16.0 | 19.5 | 946 | 1.9 (83) |

Both rows with whole pushes also had the discarded patch below and a nice value of -10. The one with three nodes was still held to about 6 cores during the rotation.
The one at a load average of 21 is the only calm run. Its worst half second had a p99 of 0.94 s, and its slowest revocation was enforced in 680 ms. 6391ee76 had 1.7 to 3.9 s and 0.7 to 2.2 s in earlier runs.
Two further runs with 100 organizations, one of segments and one of 8f410c18, had a p99 of 5 s or more before their rotation began, and are not comparable.

| Other benchmark | 8f410c18 | Segments |
|---|---|---|
| `bench revocation --queued-events 500000`: commit; enforcement, ms | 32; 110 | 125; 195, and 27; 93 |
| `bench evidence --servers 60`: all applied; servers' CPU time, s | 7.5; 30.6 | 3.9; 24.8, at a nice value of -10 |

**Cost.** A segment has one index key per 32 bytes, so a ledger also begins a checkpoint at a million keys in memory. Finding an entry in the middle of a record hashes that record.

## What failed

- **Pushing every entry as an object, caching proposed entries, proposing each once, or a larger cache** gained nothing, on 6391ee76. The cost was in every copy, so removing one did not show.
- **Pushing 512 entries to a peer that had been offered none.** Most organizations had no revocation before the rotation, so the large ones were still fetched. A sender whose log was empty now knows that its peers have nothing.
  Pushing 4,096 to every unknown peer would cost 38 MB after each change of leader, with 300 peers.
- **Hashing an entry without building its object, and tables of indexes in place of keys** ([patch](experiments/revocation-index-without-copies.patch)): 1.9 s of hashing against 1.6, and 0.88 s in the tables against 0.91. Discarded.

## What remains

- The rest has no peak: hashing, new pages, `memmove` and the index each have a tenth. Part of it is decoding that LTO inlines.
- A step of more than 4,096 entries is fetched in seven round trips or more. Pushing 16,384 to 300 peers would occupy an uplink of 1 Gbit/s for 1.3 s.
- `lookup_does_not_read_every_fork` is open. A key of branch and grant would pass that test, but a peer that sends each fork before the honest entry makes the log as deep as it has forks.
