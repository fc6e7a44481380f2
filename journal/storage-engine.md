# Segment files, fjall or redb

## Problem

Each event is stored about ten times (3.5 organizations of 3 nodes), within a budget of about 120 µs of CPU for everything. Storage must also find a
commit by number and an event by id in a 30-million-event log, without memory or files per realm.

All figures below are from a shared 32-core virtual machine with ext4 and a warm page cache. Other builds and load tests ran at the same time.

## Engines

`experiments/storage-engines` writes 1 million incompressible 600-byte values to 2,000 unevenly used realms, with two keys each, in batches of 32 and with
an fsync every 200,000. Engines have default settings, except a 128 MiB cache for redb. Three alternating runs, at a load average of 100 to 190:

| Engine | CPU per event, all threads (µs) | Bytes written per event | Peak memory (MiB) | Read by id, p99 (µs) |
|---|---|---|---|---|
| **Segments and a merged hash index** | 3.2, 1.3, 1.9 | 663 | 20 | 47, 11, 14 |
| fjall 3 | 30.9, 17.4, 27.6 | 1,960 | 305 to 323 | 136, 153, 212 |
| fjall 3 with key-value separation | 18.5, 22.8, 28.2 | 1,510 | 287 to 319 | 172, 1,226, 278 |
| redb 5 | 24.1, 53.0, 50.9 | 2,774 | 147 | 25, 81, 108 |

The p99 of a page of 64 values mostly measured preemption (up to 45 ms). The best run of each was 417 µs for segments, 205 for fjall, 297 with
separation and 550 for redb. So fjall probably reads pages faster, since it sorts a realm's commits together; it pays for that with three times the writes.

Either library would take more than the whole CPU budget. Segments were chosen before this measurement, which confirmed the choice. Evidence, control
records and states use the same store without a separate comparison, since one manifest then makes the whole checkpoint atomic.

## The index

The first plan was one index per segment. A lookup by id would then read 200 files at 30 million events and grow linearly, and every new evidence id
is such a miss. Merged runs replaced it before it was built. Keys are hashed, so a bucket's offset is computed and a run needs no memory and no Bloom filter.
Commit keys are hashed in groups of 64 consecutive numbers, so one bucket read serves a page. Rule V7 skips runs older than the event's basis.

## Bytes per event

A dictionary in memory does not allow random access, so on disk a repeated value is the distance to its earlier copy.

| Case | Bytes beyond the body |
|---|---|
| Storage benchmark, one realm, one admission signature per event, all files | 373 |
| The same with 25,000 realms and admission batches of 8 | 423 |
| `consortium.toml` at 5,000 events/s, steady state, governed ledgers | 312, plus up to 28 of index |
| The same run, mirror ledgers | 397, plus up to 28 of index |

Mirrors miss the target of 400, because they keep the certificate of every live run. Keeping fewer would leave a restarted mirror with a head that it cannot
prove. Omitting the previous commit's hash would save 32 bytes, but then no commit could be read without its predecessors. Neither was built.

The benchmark with 25,000 realms (`--events 3000000 --realms 25000 --admission-batch-size 8`) then went from 423 to 399 bytes without a format change:

| Change | Bytes |
|---|---|
| A basis digest refers to its commit's record, whose location the realm has in memory. It used to compete with Merkle paths for 8,192 slots | 402 |
| Two candidate slots per identifier | 401 |
| References up to 256 MiB back instead of 64 MiB | 399 |

## Writing

Most of a `pwrite` is the kernel preparing fresh page cache pages: 3.0 of 5.3% of the main job. Direct I/O would avoid that, but recent bodies would then be
read from the disk, and write-back would compete with Raft's fsync. It was not built. In a saturated station the write was 29% of the apply thread, so above
32 MiB/s a second thread makes it. That gain was not measured alone.

A redaction cost 45 µs, because finding its post resolved about 20 dictionary references per entry with one read each. It now decodes the chunk without
references, and resolves only those of candidate events. On siblings that took redactions from 1.6% to about 1.3% of the main job, less than expected:
the remaining reads are cold.

## Memory over a long run

A one-hour run at 400 events/s grew from 51 to 75 MiB. To see whether that ends, `experiments/soak/soak.toml` ran twice at 3,000 events/s for 18 minutes
(3.2 million events) with bodies of at most 32 bytes. Anonymous memory of one node of the largest organization, in MiB:

| Minute | 3 | 6 | 9 | 12 | 15 | 18 |
|---|---|---|---|---|---|---|
| 4 record keys, no churn | 47 | 52 | 66 | 59 | 57 | 61 |
| 1,000 record keys, with churn | 63 | 77 | 90 | 96 | 102 | 110 |

With a constant state, memory stops growing once the bounded tables have filled. What continues follows the records, grants and realms that the workload
creates, since an active realm's whole state is in memory.
Both runs stalled during the same minute, on a machine with other heavy work. A repeat of the first 510 s did not stall there.

### What grows in an hour

One hour at 1,000 events/s with a constant number of live grants (`b23be89`, one grant and one revocation per second) kept p99 flat. From minute 10 to 60, the nodes' mean grew from 46 to 60 MiB and from 129 to 166 descriptors.
The descriptors were segments that a checkpoint covered and nobody read, up to 16 in each of six logs. A checkpoint now closes them. With that, a run at 6,000 events/s had means of 146, 147, 150, 149, 147 and 145 from its second million events to its sixth.

Two heap profiles of that run's busiest node, 4.2 million events apart, differ by 22 MiB. Index filters are 8 MiB of that, and verified evidence, revocation entries and evidence ids 14 MiB. All these have a bound,
which one grant per second takes days to reach. No other allocation grew by more than its fluctuation. Expiring evidence by age was not built: the cache evicts in insertion order, so it would drop the oldest live grants first.

## Reading dictionary values

A profile of history pages showed that reading each referenced value, one system call each, dominated. A cache per reader (commit `d8d3918`) starts
empty for every page. One direct-mapped cache per store that also takes state digests (commit `6327a1b`) gave this, in alternating runs of 500,000 events:

| Cache | History pages (events/s) | Page of 100 entries, p50 (µs) |
|---|---|---|
| Per reader | 264,000, 250,000, 267,000 | 466, 472, 427 |
| **Per store** | 359,000, 361,000, 384,000 | 367, 344, 359 |

## Growth with size

Single runs of `cargo bench -p realmlog-ledger --bench storage`. The first three predate the shared cache. The last has 64-byte bodies and ran at a load average above 100.

| Events | Realms | Rules V4 to V9, reducer and storage (µs) | Peak memory with the generator (MiB) | Restart (ms) | p99 by id, record, page (µs) | History (events/s) |
|---|---|---|---|---|---|---|
| 30,000 | 1 | 9.1 | 45 | 14 | 30, 36, 760 | 320,000 |
| 3 million | 1 | 9.1 | 77 | 11 | 76, 66, 670 | 272,000 |
| 3 million | 25,000 | 16.3 | 544 | 120 | 92, 831, 2,400 | 97,000 |
| 30 million | 1 | 12.8 | 86 | 12 | 235, 21, 2,800 | 503,000 |

In a profile, storage is roughly 2.5 of the 9 µs, against a goal of 1.5; the dictionary and the index's hash table are its largest parts.
A realm that is interleaved with many others serves history at a third of the rate. With 25,000 active realms every state is in memory.
