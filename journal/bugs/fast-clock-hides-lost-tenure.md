# A fast clock hid a lost tenure

**Found by** a model acting as tester. A regression of 54ff432.

**Symptom.** A station lost its first commits after a transfer, and recovered without a report of that transfer. The former station's clock was ahead. The cursor of a lost post was valid again, and skipped a new one.

**Cause.** A transfer counted as later than the recovery if its commit time was, which compared the clocks of two stations.

**Fix.** It counts as later only if its former station has announced, after the recovery, that it had not committed. That station sends this on channel 49 when it has had a retired key's acceptance confirmed, after a read barrier. The new station replicates the announcement.

**Cost.** One call per such transfer. Without the announcement, as from a former station of version 0.2.0, the realm gets a generation, and the takeover waits until every member has stored it.

**Tests.** `generations/fast_clock_hides_lost_tenure`, `generations/takeover_waits_for_stopped_member` and `station_announces_only_a_transfer_that_has_not_committed`.
