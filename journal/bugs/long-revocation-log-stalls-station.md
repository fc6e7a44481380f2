# A partner's long revocation log stalled the station

**Found by** a model, by reading; see [revocation-memory.md](../revocation-memory.md). Another reproduced it.

**How it showed.** A partner has 800,000 entries in its revocation log. At its first contact with a restarted station, a post in an unrelated realm took 3 to 5 s.

**Cause.** `revocation-index/` starts empty, and the first use of a log reads all of it. The station did that inside a notice's task or a cycle, and so did the storing of a push.
The same mistake was in replication: a cycle proposed a new partner's whole log before any of its events.

**Fix.** Those threads load at most 8,192 entries. A longer log counts as missing, so its notice or request is deferred, and a history thread loads it.
A request whose log has more than 8,192 unreplicated entries is deferred too, while one task per partner replicates them. A durable index was not needed.

**Tests.** `overload/long_revocation_log_stalls_station`, whose slowest posts now take 54 to 90 ms, and `a_post_commits_while_a_partners_long_log_is_replicated` in `realmlog-station`.
Two earlier versions of that test passed without the fix: up to 64 stalled cycles overlap, so only the events that share the partner's cycle waited.

**Cost.** A partner's event that waits more than 3 s for its log is answered `overloaded`, and is sent again.

**What remains.** A follower, and a node that replays its Raft log, load the log inside the state machine. Commits do not wait for a follower's apply, but its readers do: for 2.8 to 4.4 s with 400,000 entries on a loaded machine, in `overload/long_revocation_log_stalls_follower`.
On a full disk the cycle still replicates the log, because only it knows whether its events may use the reserve.
