# A station's mirror policy blocked the recovery of its own realm

**Found by** a model acting as tester: `recovery/recovery_blocked_by_mirror_policy`.

**How it showed.** A station took a realm over and later denied its former station. After a restore, no member's report ended, so the organization stayed down.

**Cause.** A recovery replays a realm into the mirror from commit 0, and the policy refused the genesis for its station.

**Fix.** The policy is suspended through the reported commit if the restored ledger has the realm, or if this station has certified that commit. Any other refused realm is left out of the report.
The siblings refuse their copy of the replay, so a refusal of an earlier station no longer stops a realm that this station governs.

**Cost.** The first attempt at such a report fails, and is repeated within 2 s.

**Tests.** The case, and `transfer::node_settings::recovery_returns_a_realm_whose_first_station_is_denied`, with three nodes and a backup from before the transfer.
