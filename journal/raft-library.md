# From openraft to raft-rs

## Problem

Raft's logic cost 29 of 283 µs per delivery, which is about 700 µs per round on three nodes. The profile was flat: no function of openraft exceeded 0.1% of the samples.
A round passed through openraft's core several times, two replication tasks, a forwarder of flushes, three apply stages and a rebuild of its metrics after each pass. None of that can be configured away.

## Fewer hand-offs in openraft

Pairs of `sparse-16.toml` on a shared machine. **No run passed its latency limits.** Commit p99 was 150 to 365 ms on both sides, and 1 to 10 s in the runs marked *.
Each change gains at most 1% in the calmer runs, and both together 2 to 3%, so neither was merged. The guess had been 3 to 5%.

| Change | Deliveries per CPU-second | Cost |
|---|---|---|
| [No heartbeat to a follower that acknowledges entries](experiments/raft-heartbeat-suppression.patch) | 0.996, 1.010, 0.96*, 1.12* | openraft then requires elections to start after 0.94 s at the earliest, instead of 0.8 s |
| [A follower without readers gets its commit index every 200 ms](experiments/raft-commit-batching.patch) | 1.003, 1.001, 1.01*, 1.03* | Its apply queue no longer counts as busy |
| Both | 1.026, 1.02* | |

## Candidates without I/O

| | `raft` 0.7.0 (TiKV's raft-rs, chosen) | `raft-io` 1.0.0 |
|---|---|---|
| Maintenance | The release is from March 2023. Its repository has 32 later commits, the latest in December 2026 | Released in June 2026. Its history was not examined |
| Pre-vote, learners, leadership transfer | Yes | Yes, by its documentation |
| Joint consensus | Yes | No: one server at a time. Replacing a Raft id swaps two |
| Without I/O | Yes | No: the node calls its log's `sync` |

[`experiments/raft-rs-round`](experiments/raft-rs-round/src/main.rs) runs three nodes of raft-rs in one thread. A round takes 5 µs in a loop, and 50 µs with 25 ms between rounds.
From that, the estimate was 1.08 times. A prototype without openraft, the log's thread and the marker gave 1.26.

raft-rs brings `protobuf` 2, whose build runs a bundled `protoc`. Only its structs are used: no protobuf is encoded or decoded.

## Design

The first plan needed a restart of all of a station's nodes, because a stored ballot is (term, leader) and raft-rs has only terms. That was wrong: **the formats and messages are unchanged, and both libraries can form one station.**

| Difference | Solution |
|---|---|
| openraft allows several leaders in one term | A raft-rs term is the whole ballot: 27 bits of term above the leader's 37-bit incarnation number. A new candidate moves on to its own term, as if the candidacies in between had been lost. Like the Raft ids themselves, this assumes that two random incarnation numbers differ |
| raft-rs applies a membership when it commits, openraft when it is appended | `configuration.rs` sets raft-rs's quorums on each append and truncation. The leader appends a change only once the previous one and an entry of its own ballot have committed |
| raft-rs reads entries synchronously, and panics if it cannot | It sees only indexes and terms. `follower_link.rs` reads, defers and sends the content. So `RawNode`, which would copy entries for each `Ready`, is not used |
| raft-rs counts ticks, and draws from its own generator | It is never ticked. The timers stay as they were, and an idle follower has no periodic wake-up from Raft |
| raft-rs ignores an append that starts below its commit index, and panics on a conflict there | The committed prefix is removed first, after the check for lost commits |
| A pre-candidate ignores the votes of its earlier candidacy | A candidate that nobody has refused repeats its request instead. Otherwise a voter with a slow disk would cost a term per attempt |

The log had to truncate without waiting for its thread, so the writer now skips entries that were replaced during their write. The log's thread steps Raft after each fsync, which wakes the leader's runtime only for a commit.

An fsync on the runtime's thread, as in the prototype, was not built: one slow disk would stall heartbeats and reads. [The second fsync stays](raft-batch-sync.md). These two are most of the distance to 1.26.

## Result

Pairs of `sparse-16.toml` against openraft, on a machine that builds kept at a load average of 50 to 240. **No run passed its latency limits**, and the latencies of the two sides were equal.
The gain is per round, so it falls when a saturated disk makes rounds fewer.

| Commit p99 with raft-rs, ms | Steal time, cores | Deliveries per CPU-second |
|---|---|---|
| 158 | 0.3 | **1.088** |
| 309 | 0.5 | **1.079** |
| 319 | 1.2 | 1.056 |
| 313 (on tmpfs), 414, 528, 1,163, 1,688 | 3.4 to 7.8 | 1.044, 1.044, 1.038, 1.054, 1.050 |

The log's thread is now the largest part, with 12% of the nodes' CPU, mostly in the kernel.

## Fewer writes: not merged

[This patch](experiments/raft-fewer-writes.patch) has three commits. They were measured only together, each time against a build that also lacked one or two unrelated commits, and no run passed its limits.

| Changes | Deliveries per CPU-second | Steal time, cores |
|---|---|---|
| A standby gets its entries every 500 ms instead of 200. The witness's commit position is written only before an apply, and the marker is renamed with `renameat` | 1.000, 0.982 | 0.8, 2.2 |
| The same, and hedging waits for three times the fastest of the last eight commits | 1.046, 0.988 | 6.6, 7.5 |

No gain shows above the noise, and `sparse.toml` at the small size passes without them. The third is worth a measurement on a saturated disk:
once every commit takes over 10 ms, hedging makes both followers write every round. The first two passed the crate's tests and four fault seeds. The third has only been compiled, without its unit test.
