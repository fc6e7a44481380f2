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
The test, `transfer/left_realm_needs_former_station`, withdraws the former station. `transfer/left_realm_needs_stopped_station` only stops it, and is expected to fail.
A silent station of the consortium may govern further realms of the person, so a complete list or a finished offboarding could be a wrong answer. No fix was built.

**What remains.** Of a longer log the node receives the first pages, in which it still has members, and waits for the rest (`transfer/long_left_realm_needs_former_station`, expected to fail).
Ignoring that copy was not built, because its log does not name the station that says so. A present station of version 0.2.0 does not answer.
