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

**A stopped former station.** `transfer/left_realm_needs_stopped_station` expected a complete list and a finished offboarding while a member of the consortium is stopped. Take two runs. In the first,
that station reports to the recovery and stops. In the second, it also creates a realm with the person before it stops, and no message about that leaves it. The restored node receives the same messages in both.
The fix's author concluded that neither answer may be given, and reversed the case. Another model checked that:

| Claim | Verdict |
|---|---|
| The offboarding cannot finish | Holds. "Has left all realms" is wrong in the second run, so it cannot be said in the first. It fails visibly, and names the station. The case runs the second history |
| The list cannot be complete | Fails. A complete list may omit an invitation in transit, as on any node that has its floors. It need only cover what the node served before the restore, and heads from any time after the restore prove that. The station was connected then, but the node asks only once its recovery has ended |

**Open:** `transfer/restored_list_needs_stopped_station` has the original demand on the list, and is expected to fail. The fix would ask each station for its heads when it reports, and keep them when the gate opens.
That changes when `supervise_floors` may start and what resets it, and was not attempted. A station that is down from the restore on has no fix.

The case's last offboarding is repeated for up to 45 s, because one attempt just after the station's restart was unfinished. A user can meet that, but it is no wrong answer: the command says so, and persons.md says to repeat it.
The case now accepts an unfinished attempt only if it names an unconfirmed station, and checks at that station that the person has left.
A repetition needs the id that the command prints, since only a live grant's name resolves. That is documented, and fails visibly.

**What remains.** A present station of version 0.2.0 does not answer.

## Review of the tests that changed with the refusal of 0.3.0

A model that wrote none of them read each change.

| Tests | Verdict |
|---|---|
| Injection removed, size refusal from `realm transfer`, transfer in the background, beta stopped after the transfer | As strict for the order that honest stations use. The size cases now also need a post after the refusal |
| `returned_realm_loses_archived_bodies`, `unfinished_recovery_loses_returned_bodies` | Weaker: a realm that opened while `realm transfer` still waited, or after it failed, counted as closed, and `*_uncopied` passed without a committed return. They now read the head's station, and require that commit |
| `returning_realm_counts_as_lost` | Weaker: it repeated every failed transfer. It now repeats only the copy whose station it kills |
| `transfer_with_previous_release`, `mixed_station_lacks_generation`, `acceptances.rs`, the Byzantine check | As strict. What they dropped is now refused, and they check the refusal |
| `left_realm_needs_stopped_station` | Half of it is restored, as above |
