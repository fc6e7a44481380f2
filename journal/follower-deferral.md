# Deferring more of a follower's work

## Problem

Followers use a third of all CPU in `sparse.toml`. The goal was that they do almost nothing for a realm without readers.
**It is missed: three small changes gained nothing measurable and are not in the product.** They are in [one patch](experiments/follower-deferral.patch).

## Profile

`sparse.toml` scaled to 16 organizations, about 12 s of `perf record` at 1,499 Hz. Both runs ran at the same time on a loaded machine, without link-time optimization.

| Samples | No subscribers | `--subscriptions 10` |
|---|---|---|
| 16 leaders | 40,651 | 43,148 |
| 32 followers | 19,807 | 30,016 |
| Followers' runtime thread: sockets, TLS, Raft, small batches and subscriptions | 11,093 | 20,897 |
| Followers' `history` thread: large batches of copies | 4,330 | 3,730 |
| Followers' `raft-wal` | 2,598 | 2,855 |
| Followers' `station-apply`: large batches of entries | 1,297 | 968 |
| Followers' `ledger-maintain` | 246 | 392 |

The profile is flat. Without subscribers, `memmove` is 7% of the followers' samples, the kernel's task switch 4%, and no other function more than 2%.
Storing copies without applying them saves at most the `history` thread, 7% of all CPU, and only until a checkpoint or a read needs them.
A follower with subscribers costs about twice as much as one without.

## Options

Each ratio is deliveries per CPU-second of two federations that ran at the same time. The load average was 180 to 420 on 32 cores and commit p99 was 0.4 to 2.3 s,
so **no run passed the limits and differences under 3% mean nothing**. Overload also makes batches larger, which hides a gain from batching.
Three more pairs stalled, with a commit p99 above 11 s, and gave 0.93, 0.97 and 5.36. They are left out.

| Change | Ratio | Followers' CPU |
|---|---|---|
| 1. A follower decodes copied evidence in its batch, not on arrival | 0.971 | |
| 2. Also, a paced gateway collects 200 ms of copies in one frame while no sibling has readers | 1.005, 1.000, 0.997 | 0.98, 0.99 |
| 3. Also, a follower defers committed entries for 1 s instead of 250 ms | 1.012, 1.006, 0.997 | 0.99 |
| Changes 1 and 3 | 1.002 | |
| All three, with `--subscriptions 10` | 1.018 | |
| Changes 1 and 2, and copies applied every 3 s instead of every second | 1.035; 1.054 with change 3 | 0.93 |

The last row is not in the patch. A period of 3 s in a measurement of 10 s counts three or four batches, so part of its gain may be phase. It also delays erasure at a follower and lengthens a takeover.

## Wrong guesses

- Copies that share each Raft message to the quorum's follower looked like a large fixed cost per tick. Change 2 removes those frames, and saved 1 to 2% of the followers' CPU at most.
- Change 3 was expected to act on both followers. From reading, it cannot act on the standby: `ApplyQueue` defers only commits that are less than 80 ms apart, and the standby gets them every 200 ms.

## Not built

- **Deferring the standby's entries.** Decide by bytes per second with a `Pacer`, as the copies do, so that light traffic is never deferred.
- **One reader state.** Every client read and every subscription makes a read barrier, so the barrier can be the only signal: the follower records its own, and the leader records each `ReadIndex` request.
  That would replace `ApplyQueue::last_read_at`, the intake's reader probe, and the reports on channel 34. Its cost is that one read makes a follower apply each copy at once for 3 s instead of 100 ms.
  `DeferredAppends::awaited_index` stays, since a barrier needs it.
- **Laziness per realm**, for a follower with subscribers. The template dictionary requires frames to be decoded in order, so it needs a second copy stream for the realms with readers.
- **Shipping the leader's results for governed realms**, as the copies do for mirrored ones. The Raft log would still have to be sent and stored.
