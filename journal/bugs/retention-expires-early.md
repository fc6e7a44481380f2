# Retention erased messages early

**Found by** models acting as testers, on real processes.

| Case | Cause |
|---|---|
| `retention/removed_node_keeps_retention_period` | Nodes with only a default never pruned a removed node's period |
| `retention/sibling_copies_shorter_retention`, `retention/earlier_joined_node_ignores_retention` | Each node had its own period, and snapshots spread the shortest |
| `retention/recovery_shortens_retention_of_joined_nodes` | A node applied the restored record before its siblings had published |
| `retention/recovery_without_archive_expires_early` | A copy of `identity/` counted as current |
| `upgrade/upgrade_with_new_retention_expires_early` | Old age marks counted as the start |
| `retention/start_with_wrong_clock_erases_messages` | A clock that was ahead at a start counted as downtime |
| `transfer/older_retention_start_erases_messages` | `accept-transfer` compared only the periods |

**Fix and cost.** [One period and one start for a station](../station-retention.md).

**Tests.** These cases, and those of `retention/record.rs` and `retention/saved_decision.rs` in `realmlog-server`.
