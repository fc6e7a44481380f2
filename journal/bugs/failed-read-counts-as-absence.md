# A failed read counted as an absence

**Found by** models acting as testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An offboarding reported no hold in a realm whose state was damaged | `former-realm-holds` took a failed load for an empty state | It fails with `replica_behind`. It still bypasses the read gate: the report already says that a lagging node may lack realms, and the gate made `offboarding_is_unfinished_while_a_replaced_disk_hides_a_realm` end without a report | `offboarding/damaged_state_hides_former_hold` |
| A stopped member blocked a realm's first transaction with `upgrade_required` | Its announcement was only in the memory of the station's processes | The leader replicates each announcement within 200 ms | `records/stopped_member_blocks_first_transaction` |

**Cost.** One Raft entry for each other organization, once. An offboarding is incomplete while its node cannot read one of the organization's realms.
