# A full follower that misses a change of leader does not catch up

- **Found by:** a tester, a model, that reviewed [another fix](full-nodes-keep-leader-without-store.md). The build before that fix has it too.
- **How it shows:** A store outage fills all three budgets. The store returns to two nodes, one of which is down during a change of leader. After its restart, the station refused content for the 95 s that were watched, in 3 of 8 runs.
- **Cause,** unconfirmed: the follower drops the new leader's probe for lack of room, although it has those entries.
- **Open.** No fix was tried.
- **Test:** `tests/cases/disk/restarted_full_follower_stops_station.py`, an intermittent case of `full_follower`.
