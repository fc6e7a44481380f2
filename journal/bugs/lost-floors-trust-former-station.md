# A node without floors trusted a former station

**Found by** reading the documented limit. A model acting as tester showed it with `recovery_transfer/lost_floors_trust_former_station`.

**Symptom.** A restored member served a redacted text, also to a removed person. The former station had been rolled back to before a transfer, and the current one was down.

**Cause.** The node accepted the head of the station that its replayed copy named.

**Fix.** The leader replicates the number of commits through each mirrored realm's last transfer, as a realm mark of state machine version 5. A node without a floor serves no shorter state. `accept-state` still overrides that.

**Cost.** One Raft entry per transfer of a mirrored realm.

**No fix.** An organization whose backup precedes the transfer has no record of it. The mark also follows the transfer by one replication, and waits for the upgrade of all nodes.

**Test.** The case script. It now rolls back `identity/` too, because a node detects the rollback of `data/` alone.
