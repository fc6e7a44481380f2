# Tuning openraft, or a library without I/O

## Problem

Raft's logic costs 29 of 283 µs per delivery, which is about 700 µs per round on three nodes. The profile is flat: no function of openraft exceeds 0.1% of the samples.
A round passes through openraft's core several times, two replication tasks, a forwarder of flushes, three apply stages and a rebuild of its metrics after each pass. None of that can be configured away.

## Fewer hand-offs in openraft

Pairs of `sparse-16.toml` on a shared machine. **No run passed its latency limits.** Commit p99 was 150 to 365 ms on both sides, and 1 to 10 s in the runs marked *.
Each change gains at most 1% in the calmer runs, and both together 2 to 3%, so neither is merged. The guess had been 3 to 5%. With both, the crate's replication tests, the replication cases, three simulations and one fault run passed.

| Change | Deliveries per CPU-second | Cost |
|---|---|---|
| [No heartbeat to a follower that acknowledges entries](experiments/raft-heartbeat-suppression.patch) | 0.996, 1.010, 0.96*, 1.12* | openraft then requires elections to start after 0.94 s at the earliest, instead of 0.8 s |
| [A follower without readers gets its commit index every 200 ms](experiments/raft-commit-batching.patch) | 1.003, 1.001, 1.01*, 1.03* | Its apply queue no longer counts as busy, unless that `MAX_BUSY_INTERVAL` rises above 200 ms. The follower outside the quorum has that flaw already |
| Both | 1.026, 1.02* | |

Not built: holding the leader's flush notification until a follower answers, which saves one wake-up per round but stalls openraft if it is ever forgotten;
and compiling out openraft's `debug!` calls, which would remove `log.level = "debug"` too. [The second fsync stays](raft-batch-sync.md).

## Candidates

| | `raft` (TiKV's raft-rs) | `raft-io` 1.0.0 |
|---|---|---|
| Maintenance | 32 commits since 0.7.0 of March 2023, the latest in December 2026. No release since, so it needs a pinned Git revision | Released in June 2026. Its history was not examined |
| Pre-vote, learners, leadership transfer | Yes | Yes, by its documentation |
| Joint consensus | Yes | No: one server at a time. Replacing a Raft id swaps two |
| Without I/O | Yes, with `advance_append_async` and `on_persist_ready` | No: the node calls its log's `sync` |
| Ballots | The term alone | Not examined |

[`experiments/raft-rs-round`](experiments/raft-rs-round/src/main.rs) runs three nodes of `raft` 0.7.0 in one thread, with 3,000-byte proposals and both followers in every round.
A round takes 5.2, 5.1 and 4.1 µs in a loop, and 48, 49 and 56 µs with 25 ms between rounds. That leaves out encoding, the log and the adapters, and three processes would each start cold.
At an estimated 150 to 200 µs, it would save about 20 µs per delivery, or 1.08 times, before fewer wake-ups. The prototype without openraft, the log's thread and the marker gave 1.26.

## Plan for raft-rs

1. **Ballots.** A stored log id is (term, leader, index), and openraft allows several leaders in one term, so dropping the leader could make different entries equal.
   Switch only when all voters hold the same last entry and have a checkpoint there, and continue in a higher term. raft-rs has one leader per term, so the entry's `context` can carry the leader and the formats stay.
   The two libraries cannot vote together: this is a restart of all of a station's nodes. A node that missed it must receive a snapshot.
2. **Membership** takes effect when applied in raft-rs, and when appended in openraft. `get_membership`, the read barrier's quorum and the recovery plans assume the latter, and deferred apply must not delay it. Refuse the switch during a joint consensus.
3. **One driver** replaces `raft/` and the proposal task: it steps messages on the network's task, queues `Ready` entries in the existing log, and calls `on_persist_ready` after the fsync. The barrier, counters, snapshot files and recovery stay.
4. **Sending.** Set `skip_bcast_commit`, `batch_append` and `disable_proposal_forwarding`, and keep `SendPolicy` on the outgoing messages.
5. **Timers and failures.** raft-rs counts ticks, so derive them from elapsed time. Set the election timeout with `set_randomized_election_timeout`, which keeps the simulation deterministic and can carry the election backoff.
   It panics on a commit index beyond the log, so the checks for lost commits must run before `step`.
6. Before merging: the simulation, the fault seeds, the independent history check and the upgrade cases.
