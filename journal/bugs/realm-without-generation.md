# A realm reused the tokens of its lost history

**Found by** models acting as testers: `generations/late_former_member_no_generation`, `generations/repeated_genesis_reuses_tokens`, `generations/absent_member_node_misses_generation`.

**How it showed.** A lost cursor skipped new messages, and a put that expected a lost version overwrote a confirmed value.

| Cause | Fix |
|---|---|
| A realm that a skipped former member returned was open as soon as it was imported | After a skip, a realm is closed until the step that starts its generation marks it open |
| A repeated genesis began a wholly lost realm again, and only found realms got generations | A recovery marks the realms that the logs of heads name and it has not found. Without such logs it marks any realm. The genesis of a marked realm starts a generation, unless its signer's own grant is newer than the recovery |
| A member's nodes that lacked the realm acknowledged its generation and discarded it, while the node that held it was down | A recovery waits for that node. If a node does not answer the exchange, another must return the stored generation, or the realm stays closed |

**Cost.** A genesis has no time or basis, so nothing tells a repeated one from a new one. After a recovery without logs of heads, every new realm of a signer from another organization, or with an older grant, has a generation.
The Rust SDK did not read the generation after the receipt of a genesis, and now does. An older one gets one `invalid_cursor` in such a realm.

**Tests.** `recovery_forks::realm_that_a_skipped_former_member_returns_gets_a_generation`, `repeated_genesis_of_a_lost_realm_gets_a_generation`, and the three cases.
