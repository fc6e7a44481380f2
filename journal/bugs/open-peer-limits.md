# Open: what a dishonest peer can still cost

Only the last row is still open. Models found these by reading. None makes a node apply an invalid commit.

| Cost | Why it is open | Test |
|---|---|---|
| One `organization.remove` of 500,000 memberships stalled a member's own realm for 1.3 s | The commit is valid, so it must be applied. Another thread would not help, because the runtime's thread also takes the mirror's writer and that realm's lock. It needs an apply step that holds neither, which was not attempted | `peers/large_removal_stalls_member`. [Fixed later](large-removal-stalls-member.md) |
| The holder of a key that was retired after the backup can keep a recovered realm closed | The station cannot tell that certificate from a genuine one, and opening the realm would fork it if it is genuine. Only an operator's override could decide | `peers/retired_key_keeps_realm_closed` passes with that override. It is a [limit](../limits-checked.md) |
| A station that withholds a third organization's bundle makes a proof uncheckable | Sending the bundle in the proof would disclose it to a realm that its holder never addressed | `station_cannot_make_a_proof_uncheckable`, expected to fail. `proof_discloses_no_foreign_bundle` covers the disclosure |

**Why the withheld bundle has no fix.** An event names its key only through the hash of its bundle. To a member without that bundle, a forged signature looks like a valid one whose bundle is out of reach.
A quarantine on that alone would let any member stop an honest station's realm. The test's event also names another realm, which could be checked without the bundle, but a station would then forge the signature instead.
The member never applies the commit, and logs that it has dropped the proof.
