# A recovery collects claims before it chooses a history

## The problem

The recovery of 0.3.0 imported each report on arrival, and an import is final. After a second loss, two branches continue the restored head: the one that the first recovery gave up, and the one that the station confirmed afterwards. Arrival order chose between them. Four cases lost confirmed posts that way, and `recover` exited with 0.

Each fix had added a condition under which a report is deferred, invalidated, reverted or partial. Those conditions lived in the leader's memory, so a restart or a key rotation changed the outcome, and two more cases lost posts through the deferral itself. The restored station also took its list of organizations from its own outdated directory, so it could not wait for a successor that it had never heard of.

## The design

- A report replicates **claims** and imports nothing. `settle_claims` and `select_next_action` are pure functions of the replicated `Opening` and of the log that its claims name.
- The consortium signs a member list for the new key's certificate. No restored state can supply that list, and the certificate makes it fresh without a clock.
- Each realm has one `RealmPhase`. It replaces the marks `Open` and `Awaited`, three kinds of records, and the leader's deferrals.

## Options that were weighed

| Question | Rejected | Chosen |
|---|---|---|
| Where the openings are stored | Realm metadata, as for marks: a ledger lookup and a decode for every entry | A last field of the checkpoint that is absent while empty. Replicas of 0.3.0 still read such a checkpoint, and an ordinary entry looks into an empty map |
| When a conflict counts as abandoned | A stored `head_epoch` that each import sets. An extension by an earlier key lowers it, so a third claim was abandoned if it came before the import and stopped the realm if it came after | Imported claims stay in the opening. A claim is abandoned if a later key has certified a commit of the log at or after its fork. The table test settles every case before and after the import |
| When a conflict stops the realm | Import the best claim, then stop. The operator could no longer keep the other branch | Settle all claims against the prefetched mirror, and import once |
| Whether a stop is stored | A stored cause needs a command to clear it, and a later claim can resolve a conflict between two earlier ones | It is derived |
| How a fork is known after its holder has gone | Ask the holder again at the decision | The claim stores its first differing commit and its last transfer. When a better claim replaces the mirror, the displaced claims get theirs first |
| A transfer to another station | Wait for all sources, which makes a realm unreadable here while an unrelated organization is down | Import it once that station has reported. Any conflict with a transfer stops the realm, so waiting cannot change the choice |
| Bodies of commits that are imported during a report | Repeat the report, as 0.3.0 did | A node enters the set that imports ask before its own report asks for bodies, so one of the two always covers a commit |
| The search for a reused key epoch | Delete it, since epochs now follow a clock | Keep it. Two equally wrong clocks or an explicit counter still repeat an epoch, and a peer that has imported a realm shows that in no checkpoint |

## Wrong guesses

- Prefetching looked local to the leader. Followers copy whatever its mirror applies, so after a replacement a sibling would have offered the abandoned branch again. While a realm's claims are unsettled, only the recovery writes to its mirror.
- A member of a closed realm that is missing from the directory was awaited as before. With a prefetched prefix that could be an organization that the consortium never admitted, and the recovery never ended. The member list now decides that.
- A node that lists a head and has dropped its history first counted as reported even without a certificate of this station. Its dropped commits can hold a whole tenure, so that report fails.

## A head that cannot be fetched

A report skipped a head that its node could not send whenever the local log was longer, on the guess that the node had dropped that commit. Length does not exclude a fork. In `forks/damaged_head_hides_later_branch` the skipped head ended a shorter branch under a later key, so the abandoned branch won and `recover` exited with 0. The guess was wrong too: a mirror drops neither its head nor a transfer. Such a report now fails, so the realm stays closed and `recover` names the organization. Two exceptions keep two recoveries from waiting for each other, since a recovering node cannot certify its own commits: a head in a released log, which makes no claim when it is fetched either, and a head that the local log has as that organization's transfer to this station. The second first compared only the number, which lost the commits of another branch of exactly that length. The station now asks for the hash, with a request that needs no certificate. A false answer gains nothing, since the node could also omit the head. A node of 0.3.0 cannot answer, so its report fails until it can send the commit. A replicated claim without a hash was rejected: it would close every realm that the station has taken over until the former station has recovered too.

## Costs

- The consortium's operator takes part in every recovery.
- Each listed head costs one history request per node, because 0.3.0 lists numbers without hashes, and a shorter log can conflict too.
- One realm's prefetches run one after another, so a slow holder delays the others of that realm.

## A redaction that the backup lacks

A backup has the bodies that are redacted after it. With a member in another organization the redaction returns as a claimed commit. In a realm without one, it reached the archive only after `min_local_history` and `interval`, 25 minutes by default, and a recovery in that time served the text again (`recovery_restores_redacted_text`).

A round now starts within 10 s of a redaction, and archives that realm whatever the age of its commits, as it did for closed realms. Two alternatives were rejected. Waiting for the archive before the receipt would make redactions fail while the store does. Listing redactions in the revocation log would make every partner store each one.

Without a member or an archive no fix exists. The restored state is the same, bit for bit, whether or not a redaction followed it, so a station could only withhold every text of the backup. `station recover` says that such redactions must be repeated.
