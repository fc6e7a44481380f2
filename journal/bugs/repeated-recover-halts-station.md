# Repeating `station recover` just after a restart halted the station

**Found by** a model acting as tester: `recovery/repeated_recover_halts_station`.

**How it showed.** A one-node station restarted during its recovery. The repeated command halted it again, which voided the new key.

**Cause.** Until its election the node reported the backup's key epoch and no leader. The command took the key for a new one, and the node forced a second recovery.

**Fix.** The replica's status has `is_election_pending`. The command waits for that election before it judges or distributes the key. The node waits too, and forces no recovery while its voters can elect a leader.

**Cost.** The command fails, having changed nothing, if a start takes over 30 s.

**Test.** The case.
