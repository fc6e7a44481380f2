# One lost heartbeat could start an election

**Found by** a model that compared the adapters with openraft's contract.

**Cause.** openraft sends a follower no heartbeat until the previous one has ended, and expects the network to end it after `soft_ttl`, 112 ms. Ours waited 1.3 s, and an idle follower's timeout is 0.8 to 1.3 s.

**Fix.** `raft/heartbeat.rs` repeats the heartbeat after each `soft_ttl`, twice, and accepts a response to any attempt.

Failing it after `soft_ttl`, as the contract says, was rejected. openraft refuses proposals after 650 ms without a response, so an idle station with a round trip above 112 ms would never commit again.
Repeating it without a limit was rejected too: followers would keep a leader that cannot receive for 1.75 s longer.

**Cost.** An idle leader that can send but not receive is replaced up to 225 ms later. Three lost attempts in a row still end in the old wait.

**Tests.** `heartbeats_continue_after_a_lost_one`, which fails with one attempt, and `heartbeat_responses_that_take_several_intervals_keep_the_leader_writable`.
