# The Merkle map's shape

Most commits hold one event and every commit has a state digest, so a record or membership write rehashes a whole path
on every replica. Grant bundles carry map proofs, so proof size matters too.

`experiments/merkle-map-shape` overwrites uniformly random keys, alternating between four shapes. Each cell is median µs
per update with a root after every update / after every 64, then the mean proof size in bytes. This is one run in
wall-clock time on an overloaded 32-core machine (load average 150): compare within a row only.

| Keys | Crit-bit (chosen) | Arity 2, no path compression | Arity 4 | Arity 16 |
|---|---|---|---|---|
| 30 | 1.05 / 0.23, 169 | 1.09 / 0.20, 171 | 0.84 / 0.16, 229 | 1.32 / 0.18, 472 |
| 100,000 | 5.39 / 4.25, 559 | 6.11 / 4.79, 560 | 4.60 / 2.75, 798 | 5.40 / 3.34, 1,871 |
| 2,000,000 | 8.83 / 10.02, 701 | 9.61 / 9.41, 702 | 7.20 / 5.10, 1,008 | 7.17 / 4.91, 2,398 |

The guess that a binary trie is fastest was wrong. A binary node is 66 bytes, which SHA-256 pads to two blocks; a node of
arity 4 covers two levels in three blocks and halves the dependent cache misses. Arity 4 updates 15 to 20% faster, and its
proofs are 35 to 44% larger. Map updates are about a seventh of the check, so the gain would be 2 to 3%. The crit-bit
tree, which was built before this measurement, stays for its smaller proofs with one sibling per step and no empty nodes.

**Layout.** The first version kept each node's hash in the node (52-byte branches), so rehashing loaded every sibling.
The current one has 16-byte branches and both child hashes in one prefetched cache line. The check's apply stage went from
5.33 to 4.88 µs per event.

**Hash plans.** The nodes of one path depend on each other, so a path uses one SHA-256 lane. A `HashPlan` records the nodes of many maps, and of many
versions of one map, and then hashes all nodes of equal height together. A node costs 41 ns in 16 lanes and 64 ns with two interleaved
SHA instruction streams, against about 100 ns alone. [check-speed.md](check-speed.md) has the effect on the check.

**Not tried.** One raw compression call per node would halve the hashing, but a verifier could no longer use a standard
SHA-256 library.
