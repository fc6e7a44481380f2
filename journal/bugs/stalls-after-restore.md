# Three stalls after a restore

**Found by** models that tested the fixes of recoveries. Each case is also the test.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `generations/takeover_waits_for_stopped_member` | A transfer that was accepted before a recovery and committed after it stayed closed while any member was down | Each such acceptance counted as a tenure that may be lost, which needs a generation at every member | The transfer is an ordinary one if the former station is not unreported, no report has shown the transfer, and its commit is [later than the recovery](fast-clock-hides-lost-tenure.md) |
| `recovery_transfer/left_realm_stalls_after_restore` | An organization left a realm, the realm was transferred, and the organization was restored. Its realm lists stayed incomplete, and no offboarding finished | Only the new station announces the head, and only the former one can certify the removal | The node asks the announcing station which one ordered the removal, and pulls from that |
| `recovery/skipped_peer_delays_realm_names` | After `--skip-unreachable`, realm lists and names failed for 30 s | The list waited for the heads of the skipped organization, and for realms that the recovery keeps closed | It waits for neither, and is marked incomplete |

**Cost.** One new peer request, `RemovalStation`.

**A second fix.** A left realm is not fetched while the station that ordered the removal is gone. Realm lists and offboardings no longer wait for a realm of which the node has no commit, if its station states that the organization has no member in it.
That costs one call per 5 s to each station whose realms a node without floors awaits, and one per offboarding that finds an absent realm.
The test, `transfer/left_realm_needs_former_station`, withdraws the former station.

**A third fix.** Of a longer log the node receives the first pages, in which it still has members, and waited for the rest (`transfer/long_left_realm_needs_former_station`). It now ignores that copy
if its station is withdrawn, every organization has reported, and each report that names the realm says that the organization has left it. The copy stays on disk and is not served.
A lie cannot outweigh the present station's report. It can hide only a realm that the withdrawn station still governs, for which no list waits on a node without a copy either.

**A stopped former station has no fix.** `transfer/left_realm_needs_stopped_station` expected a complete list and a finished offboarding while a member of the consortium is stopped. Take two runs. In the first,
that station reports to the recovery and stops. In the second, it also creates a realm with the person before it stops, and no message about that leaves it. The restored node receives the same messages in both,
and "complete" or "has left all realms" is wrong in the second. So it may say neither in the first. The left realm plays no part in this. It fails visibly: the list is marked incomplete, and the offboarding is unfinished.
The case now runs the second history. It requires both answers to stay open, and to finish once the station runs. A station that never returns is withdrawn.

**What remains.** A present station of version 0.2.0 does not answer.
