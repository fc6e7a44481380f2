# Four tests of a 32 MiB budget failed under load

**Found by** CI, in which they had failed eight times. No failure reproduced in 53 runs at loads of 40 to 160. A preloaded library that delays each fsync reproduced both timeouts with their exact errors.

| Test | How it showed | Cause | Fix and its test |
|---|---|---|---|
| `fast_writer_is_refused_before_any_replica_exceeds_the_budget` | A follower reached 33,738,752 of 33,554,432 bytes | Since d44a0668 a follower without a writable quorum takes entries up to 99%, with no room for the 512 KiB segment that the log then preallocates. 99% plus that segment is 33,743,176. This is inferred from the figure and the code | A segment that does not fit below 98.5% is only as large as its batch: `log_near_the_end_of_the_budget_allocates_little_more_than_its_batches` |
| The same | Found by reading | The reservation of an entry ended at its apply, but the ledger writes its buffer only before the next one. A whole batch was in neither count | The buffer is reserved: `buffered_bytes_count_once_against_the_budget` |
| `join_transfer_and_refill_stay_within_the_budget_while_own_realms_commit`, `realm_that_left_and_returned_keeps_its_private_bodies_although_it_exceeds_the_budget` | `replica_behind` until the timeout, at 70 and 130 ms per fsync | A full mirror takes history only as fast as it releases. A trace showed about 27 fsyncs in sequence per span of 1.5 MiB, and the thread waited for a core after each: 1.9 of 4 s at a load of 160 | While a writer waits, one compaction releases up to 16 spans: `mirror_releases_several_spans_in_one_compaction` |
| The case `peers/closed_redactions_without_quota`, once at a load of over 200 | A partner's redactions filled the node, whose own realm then refused posts. 150 ms per fsync reproduced it in 3 of 4 runs | A share left out the index entries in memory. A late checkpoint added 1.1 MiB of them after the partner had been stopped, and a restart one log segment | The budget and the shares count them, which `index_entries_reduce_the_share_before_and_after_their_checkpoint` checks. With 150 ms added to each fsync by strace, the case failed 4 of 4 runs before and none of 4 after |

The two tests `realm_larger_than_the_budget_*` wait for the same releases. They did not fail at 70 ms.

| Replay into a full mirror, one run each of a development build | One span per release | Up to 8 | Up to 16 |
|---|---|---|---|
| 96 MB, 70 ms per fsync | Timeout after 60 s | 36 s | |
| 46 MB beside the governed copy, 70 ms | 30 s | 15 s | |
| The same, 130 ms | Timeout, at 31 MB after 40 s | | 24 s |

With 16 spans both tests pass at 130 ms per fsync, and each of the five passed 20 of 20 runs at loads of 40 to 190.

**Still open.** `realm_that_left_and_returned_...` then failed once more in CI, with the same error and without node logs. Its post after the transfer has 30 s, and waits until the former station's mirror has replayed 46 MB.
That replay takes under 3 s on free cores, about 6 s with three busy loops on the two cores of two tests, and 9 to 15 s with eight. So the cause is either heavier starvation of the threads of low priority, or a rare stall that the delayed fsyncs only imitated.
The mirror advanced in every trace, because the archive frees the governed copy meanwhile. Run CI with `REALMLOG_KEEP_DATA=1` to tell them apart. The wait itself would end if the mirror took the state from the governed copy, instead of replaying it.

**Not tried.** Syncing a checkpoint's segments in parallel. They are now about half of a release's fsyncs.

**Cost.** A waiting writer can make a mirror drop half a small budget in one step. It already dropped all that it could for 2 s after a refusal.
