# Cache misses in the live path

**Problem.** The check cost 7.5 µs per event on one long history, and about 35 µs in a node, where consecutive events
share no realm or signer. SHA-256 ran at nearly its normal speed there, so the CPU was not slow; the lookups were.

A pointer chase on the same machine gave the cost of a miss:

| Working set | 1 MB | 4 MB | 64 MB | 1 GB |
|---|---|---|---|---|
| 4 KiB pages | 22 ns | 184 ns | 306 ns | 558 ns |
| Huge pages | 11 ns | 181 ns | 197 ns | 334 ns |

The first touch of a page cost 2 to 9 µs per 4 KiB. At 300 ns a miss, the whole budget of 130 µs per event is 32 misses
for each of the 13.5 nodes that apply it.

`cargo bench -p realmlog-ledger --bench live_mirror` reproduces the access pattern. Before `79c8904` it had these modes. Median µs per event of three runs:

| Chunk | Verified | With prefetching | Trusted | With prefetching |
|---|---|---|---|---|
| 16 | 14.6 | 11.8 | 8.6 | 6.6 |
| 128 | 12.8 | 11.1 | 9.9 | 7.1 (worst 16.5) |
| 1,024 | 12.8 | 12.7 | 14.2 | 14.8 |

Prefetching takes one dependent step for a whole group before the next, so the misses overlap. It gains 13 to 28% while
the chunk fits the L2 cache and nothing beyond, so intake works in chunks of 160 entries although larger signature
batches are cheaper. Both columns include a summary in each bundle and a 32 KiB filter of revoked grants, which let V5 and V8
skip the parent links; those were not measured alone.

The same prefetching, with bodies and entry hashes in 16 lanes, gave no clear gain on one long history:
143,000, 135,000 and 118,000 events/s against 127,000, 132,000 and 124,000. Only the body hash clearly fell, from 0.26 to 0.14 µs.

## A lone prefetch is not free

The index first prefetched each slot eight insertions ahead, and two thirds of an insertion's time was then on the prefetch instruction, which waits for the
page walk. `experiments/prefetch_groups.c` gives the cost per random line of 128 MiB, in two runs:

| Prefetches in one loop | 1 | 16 | 64 | 1,024 |
|---|---|---|---|---|
| 4 KiB pages | 346, 432 ns | 32, 36 ns | 16, 20 ns | 25, 27 ns |
| Huge pages | 198, 222 ns | 22, 27 ns | 11, 11 ns | 15, 17 ns |

The store therefore lists slots first and reads them in one loop, and the index inserts 64 keys at a time. A sibling's index insertions fell from 0.64% to
0.31% of the main job. For dictionary slots the time only moved into the loop.

## Groups of realms

The ledger locks the realms of up to 96 entries and reduces them in one call. In `live_mirror`, run side by side, applying took 14.3, 10.8 and 12.3 µs
before and 10.7, 11.1 and 10.1 µs after. Limits of 20, 48, 96 and 192 entries, switched every 110 ms within one run of the main job, differed by less than
the noise of about 10%. So did 4, 12, 32 and 128 copied runs per group.
