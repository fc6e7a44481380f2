# One realm's heavy operation and the other realms' writes

A station applies the commits of all realms in one order, so any step whose time grows with a realm delays every realm. The target is 100 ms.
`realmlog bench isolation` has a case for each known step. [Past runs](past-runs.md#heavy-operations-and-stalled-clients) has the results.

| Step | Built | Rejected, by reasoning |
|---|---|---|
| `organization.remove` of a million memberships | The station refuses over 4,096 in one event and paces removals. The client removes the members in steps | Applying each realm asynchronously: Raft's applied index would no longer describe one state. Preparing the new map beforehand: members cannot, since they see the event only when it has committed |
| A checkpoint of 4 million records | A copy-on-write record map, encoded outside the realm's lock and written in paced steps | `imbl`, whose licence is MPL |
| Redacting a message with 200,000 edits | Reads hide the edits at once. The maintenance thread finds and erases them, from a queue that checkpoints save | A limit on edits, which would change verdicts |
| Resolving a name among 17,000 realms | An index of names | |

The limit on removals is a rule of intake, so no verdict changes. A 0.1 station, or a dishonest one, can still commit a large removal. Its members [apply that on a copy of the state](bugs/large-removal-stalls-member.md).
