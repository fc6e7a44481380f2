# The speed of the check on one core

The targets are 10 times ruma with IFMA and 2 times without. The first design missed the former, and [the second](#the-second-design) replaced it.
`benches/compare verify` of the first design on a shared
Zen 5 virtual machine, at a load average above 100 on 32 cores, in events per CPU-second:

| Round | realmlog | Portable | ruma | Biscuit, cached |
|---|---|---|---|---|
| 1 | 112,214 | 36,501 | 16,786 | 11,255 |
| 2 | 98,577 | 33,940 | 14,336 | 8,768 |
| 3 | 73,259 | 39,769 | 17,439 | 13,396 |

The median ratios are 6.7 to ruma (4.2 to 6.9), 2.3 for the portable backend, and 10.0 to Biscuit.

## Each change by itself

Identical binaries differed by 10% between cores at one moment, and ruma alone ranged from 55 to 84 µs per event. The
versions below therefore took turns on one core in slices of 100 ms. Each row includes those above it.

| Change | µs per event, three runs | Affected stage, median |
|---|---|---|
| First version | 15.49, 15.46, 12.46 | |
| Map layout ([merkle-map.md](merkle-map.md)) | built with the next row | apply 5.33 to 4.88 |
| Verifier decodes in prefetched groups and reduces scalars per key | 13.93, 14.37, 11.77 | stateless 8.71 to 7.67 |
| 16-lane SHA-256 for event ids, attestations and admissions | 13.30, 13.75, 11.71 | stateless 7.67 to 6.80 |
| Commit header hashed once, not twice; table keys hashed as two integers (measured together) | 12.41, 13.28, 10.98 | apply 5.11 to 4.46 |
| Prefetch of upcoming commits and their bundles | 12.19, 12.65, 10.83 | apply 4.46 to 4.32 |
| Prefetch of Pippenger buckets (removed again); 3 interleaved decompressions instead of 4 | 12.26, 12.88, 10.87 | no gain |

Wrong guesses: batches of 256 or 1,024 events, meant to fit the L2 cache, were no faster than 4,096 in the first version
(66,100, 66,600 and 67,800 events/s). Signatures were expected to dominate, but are under a third.

## Where the time goes

The profile of the fastest run, 7.55 µs per event. Ten times ruma at its fastest would be 5.6 µs.

| Part | µs | Estimated limit |
|---|---|---|
| 2.25 signatures | 2.3 | 0.8, counting IFMA instructions only |
| About 32 SHA-256 blocks, one at a time | 1.6 | 1.4, the latency of the SHA instructions |
| 12 SHA-256 blocks in lanes | 0.3 | |
| Table and trie lookups, mostly cache misses | 1.1 | |
| Decoding, copying and freeing (a verified entry is 776 bytes), other rules | 2.2 | |

The body hash (0.3 µs) is in no rule, but is counted because ruma hashes content too.

## The second design

- **Every hash runs in lanes.** No rule reads a Merkle root, so stage 2 first runs the rules of about 96 commits, of one realm or many, and then
  computes all their map paths, mountain range nodes and digests together. A run with any failure is rolled back and its valid prefix applied again.
- **An entry is never copied.** It stays in the decoder's allocation, and admissions share their checkpoint, so a verified entry takes 96 bytes.

The versions took turns on one core as above. Compare within a row only.

| Change | µs per event before | After |
|---|---|---|
| The whole redesign | 8.04, 8.78, 8.67 | 5.14, 5.83, 5.44 |
| Of that: a write log per call, so that keys and values are hashed once and in lanes | 5.55, 6.12, 5.94 | 5.34, 5.84, 5.51 |
| Of that: prefetching table items without comparing their keys, and three smaller changes | 5.26, 5.94, 5.58 | 5.14, 5.83, 5.44 |
| Not adopted here: fat LTO with one code generation unit | 5.14, 5.83, 5.44 | 4.94, 5.46, 5.27 |

The other changes were measured by removing one at a time, on a busier machine:

| Variant | µs per event |
|---|---|
| Nothing removed, 256 commits per group | 7.53, 7.53, 7.61 |
| 96 commits per group (kept) | 7.41, 7.38, 7.33 |
| 4 commits per group | 8.45, 8.35, 8.72 |
| Without the memo of checkpoints | 7.85, 7.67, 8.01 |
| Without the summary of a chain's scopes | 8.25, 7.77, 8.16 |
| One table of event ids instead of one per 14,000 events | 8.05, 7.54, 8.16 |

Wrong guesses: signature batches of 1,024, 2,048 or 16,384 events were no faster than 4,096, and a hand-inlined decoder for hashes gained at most 1%.
The smaller entries were not measured alone.

Two runs of the comparison on the shared machine gave median ratios to ruma of 9.5 (8.7 to 10.4) and 11.9 (11.2 to 13.3). AVX2 reached 6.0 and 7.5,
and the portable backend 2.4 and 3.0. With 448 events per signature batch, as in live intake, seven pairs of runs gave 7.0 to 12.1, with a median of 8.8.

At 5.3 µs per event, the multiscalar multiplication takes 0.9 µs, decompression 0.6, 41 SHA-256 blocks 0.7 and SHA-512 0.1, against about 1.3 µs for
their arithmetic instructions alone. No other function takes more than 0.2 µs; most of the rest is cache misses.

## Peer versions

With Debian 12's nats-server 2.9.10, JetStream reached 27,000 writes/s; 2.15.1 reached 65,000 to 79,000 under more
background load. The old version would have inflated the ratio, so `benches/compare` downloads from Debian unstable.
