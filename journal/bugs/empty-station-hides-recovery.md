# An empty station did not ask for a recovery

**Found by** a model acting as tester.

**Symptom.** With all data directories lost, `needs_forced_recovery` stayed false and `doctor` blamed the network.

**Cause.** Recovery planning waited if no node had data.

**Fix.** It asks for an operator once all siblings have reported, all are empty and none has an init marker.

**Cost.** None.

**Test.** `replication/empty_station_hides_recovery`.
