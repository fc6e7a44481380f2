# Retention trusted a stale file and stepped clocks, and ended with a node

**Found by** models that read [the record's rules](../station-retention.md). The cases came later.

| Case in `retention/` | How it showed | Fix |
|---|---|---|
| `recovery_trusts_stopped_node` | A recovery took the start from a node that had missed a change, and messages expired early | The decision lists the members. Originals count only if a majority of them has one |
| `recovery_trusts_snapshot` | The same with a block snapshot | `--restored` makes the file a copy |
| `clock_steps_expire_early` | The second forward step counted one validity of the first | A running node measures steps against its monotonic clock. Nothing of them counts |
| `replaced_first_node_ends_retention` | Nodes without a key turned retention off once no node had the setting | They keep the period. Only the removal of a key turns it off |

**Cost.** A recovery with a minority of originals postpones expiry by one period. A suspended machine's sleep counts as a step. Each membership change writes one record.

**Tests.** These cases, and the unit tests of `retention/record.rs`. In `recovery_keeps_the_start_only_with_an_original_identity_directory` both nodes now hold the file, and `originals_of_a_minority_count_as_copies` covers the rest.

## Open

`retention/clock_steps_at_restarts_expire_early` steps the clocks while the station is stopped. Its node sees exactly what that of `retention/recurring_downtime_stops_retention` sees: starts that are more than one validity apart, with seconds of uptime between them.
One case demands that nothing of those gaps counts, and the other that they add up to a period, so no rule on the station's own clocks passes both. A single such step within the validity is believed for the same reason. Only a time from outside, such as the peers' or an operator's, could tell them apart.

A model that checked this argument accepts it only across reboots. Within one boot, the kernel's boot time tells a process's downtime from a step, and both cases restart only the process: the second one merely does not fake that clock. Left to try: save the boot id and boot time with the decision, and give the second case a faked boot time.
The first case is also a weak witness. Its period is below the validity, so counting at most half a period of each gap would pass both cases and fix nothing.

A snapshot of a majority that is started without `--restored` still counts as original.
