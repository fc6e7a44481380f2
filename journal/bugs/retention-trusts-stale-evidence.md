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

## Steps while the station is stopped

`retention/clock_steps_at_restarts_expire_early` steps the clocks between two processes. Each node now saves the boot id and the time of that boot in `identity/boot-time.bin`, and starts from that reading, so the kernel's uptime shows the step. A step that is corrected during a restart is measured too.
It costs one write per boot and step. A node that was down during a step can add it again from the last renewal, which postpones expiry by at most 12 hours.

`retention/recurring_downtime_stops_retention` had faked its downtimes with exactly such steps. Each of its starts now has a new boot id, as after a weekend without power.

**Across reboots there is no fix.** A station whose machines all boot with clocks that are further and further ahead sees what that case's station sees: starts that are more than one validity apart, with little uptime between them.
One must expire nothing, and the other must expire messages, so no rule on the station's own clocks serves both. A single such step within the validity is believed for the same reason. Another model has checked this argument. Only a time from outside, such as an operator's, could tell them apart.
A second check accepts it only for a station without peers and without an object store. Otherwise such a time exists: a gap could count once a connected peer's or the store's clock agrees, and a liar could only bring back today's rule.

**A peer's clock** is now used (`retention/reboots_with_clocks_ahead_expire_early`). After a reboot, a node asks other organizations for up to 3 s. If all that answer are a minute or more behind, the highest of their times takes the place of the saved reading, so the lead counts as a step.
Silence leaves the earlier rule, since otherwise a station whose partners are down at the same weekends would never expire anything (`retention/reboots_without_peer_expire_early`). The store's clock is not asked: a directory has none, and S3 shows it only for a new object.
**Cost.** If only peers with slow clocks answer, each boot postpones expiry by its downtime and the time since the last renewal.

A snapshot of a majority that is started without `--restored` still counts as original.
