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

`cargo bench -p realmlog-ledger --bench live_mirror` reproduces the access pattern. Median µs per event of three runs:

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
