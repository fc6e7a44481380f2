# A full follower did not catch up, and served no reads

**Found by** a tester, a model (the first row), and by the failures of a test (the second).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a change of leader, the station refused content for the 95 s that were watched, in 3 of 8 runs of `disk/restarted_full_follower_stops_station` | By reading: a follower took a request only as a whole, and counted the entries that it already had. The leader repeated the same request of up to 1 MiB | It takes a prefix that fits, stored entries need no room, and the leader repeats the rest at once | `full_follower_takes_a_backlog_in_parts_that_fit` |
| A follower that restarted with a full disk served no reads, although it had every entry | Its last acknowledgement was lost. The leader sends it no entries, and so never learned that | With each heartbeat the leader asks whether it has the committed entries | `full_follower_serves_reads_after_a_lost_acknowledgement` |

**Cost.** One more empty request per heartbeat to a full follower that is behind.
