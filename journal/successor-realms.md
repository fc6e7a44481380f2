# Continuing a realm whose station is gone

**Problem.** `realm create --predecessor` gave an empty realm under another name. A script of 18 lines copied 56,925 records in 24.5 s, but made the
copier their author, dropped protections and private circles, and left the old realm writable. Any reader could create a rival.

**Constraints.** No new action, state key or peer message: each needs the independent verifier, the vectors and three SDKs, and a member of 0.3.0
could not join the successor.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Keep the realm's id | No: a new realm | A takeover by a quorum: the old station's certificate stays valid, so its return is a fork |
| A record's citation | The put's `nonce` is the original's version, and the copy repeats secret and salt, so hashed key and body digest are equal | A field in `RecordBody`: 0.3.0 reads it as malformed, and an erasure removes it. A proof per record: kilobytes each. A manifest record: it shows in listings |
| Pairing circles | Equal digests of the creating bodies. The first copy by a member wins, and a loser leaves its duplicate | Names, which are not unique. A lock: idempotency keys are per actor, and `circle.create` is in no transaction |
| The circle's secret | The same | A new one: the reservation of an absent key, and an erased record, have only a hashed key |
| Who verifies | The reader's node, which has verified the old log | The client: a read of the old realm per record, in three SDKs |
| Progress | In the log: [one mark](bugs/successor-copy-mixes-states.md) follows the records, and one the members | A local file: a second machine would restore deleted records. With members first, a writer can take a protected key |
| A circle that changed after the named commit | Refused without `--allow-differences` | Copying each copier's latest state silently: two copiers would divide a transaction. The state at an earlier commit: a node keeps only the latest |
| The old station's persons | Left out by default | Kept: the first transaction waits for their organization's announcement, so no protection could be copied |
| Ending writes | One annotation per person, checked at admission. A marker makes that one lookup per admission for an organization without successors | Per organization: one person would lock out colleagues. In the API: relayed events bypass it. `realm_closed`: clients take it as permanent, but an earlier copy can still commit |
| A reservation that excludes the copier | Intersected into the protection | Leaving the record to an admitted writer, who may be at the lost station |

## Measurements

Three organizations of three nodes on the shared 32-core machine at a load of 200 to 400, at high priority. 200 circles and 100,000 records of 200 bytes, half of
them in one circle, and a tenth immutable: [`experiments/successor_scale.py`](experiments/successor_scale.py). The command includes 3 s for the old station's answer.

| Run | Command | Until another member has accepted and written |
|---|---|---|
| With the listing by key | 13.0 s | 15.0 s |
| With the listing by hashed key, beside ten cases | 15.1 s | 18.6 s |

## Wrong guesses

- "The ordinary listing is enough." It waits for a body in transit, and only the station can declare one gone. One value that was lost with the station
  blocked the whole continuation (`lost_value_blocks_no_copy`). The copy now lists the state, by hashed key.
- "A repeated command can tell a resumption from a second loss by asking the successor's station." A slow answer would have created a third realm, so that takes `--new-successor`.
- "A true citation is a true origin." An independent test deleted a copied approval, and another writer put it again with its citation: it read as verified
  (`withdrawn_approval_is_not_revived`). A copy must now be by the circle's creator, precede the other members, and have the same circles above it.
- "A refusal that is not permanent is always safe." The retry of a committed event got it instead of its receipt (`retry_after_acceptance_gets_receipt`).
  Asking the station for every event would end each write to a lost one as `unknown_outcome` after 30 s, so only events in the node's log are looked up.

## Limits

- A realm whose owners are all at the lost station has no successor: nobody else has authority over its members.
- A circle needs a member who is an admin of the parent's copy, because `circle.create` does.
- `superseded` does not say whether the later write precedes the named commit. That needs a search of the old log per record.
- The end of a copy is taken from the state: the oldest membership beside the copier's. A copier who removes all members and adds them again can restore a deleted copy as verified.
- An offboarding still needs the old station to remove a person from the old realm.
