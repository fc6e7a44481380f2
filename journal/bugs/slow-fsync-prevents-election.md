# No leader was elected at 0.9 s per fsync

**Found by** a model acting as tester, which delayed the followers' fsyncs and restarted the leader (`replication/slow_fsync_prevents_election`).

**How it showed.** No leader after 71 s and 64 terms, although the station had committed on the same disks.

**Cause.** openraft's election timeout is fixed at 151 to 650 ms. Candidates and voters began the next term before a vote was synced, and a vote's response was dropped after 1.3 s.

**Fix.** After saving a vote, a replica sends no pre-vote for three times that sync's duration, plus a backoff that doubles from the third term without a commit.
The second part covers a candidate with a fast disk and a voter with a slow one. A commit in the term ends the backoff. A vote's response is awaited for 9.3 s.

**Cost.** After several failed terms, the next election can start up to 8 s later. The first two terms wait only for the three syncs.

**Test.** `leader_is_elected_while_a_sync_exceeds_the_election_timeout`, with one and with two slow voters.
