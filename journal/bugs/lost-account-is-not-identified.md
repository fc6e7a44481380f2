# Three deactivations after a recovery left an enrolled person's key

**Found by** a model that tested [the search for a lost account's person](lost-account-of-enrolled-person.md). No fix had caused them.

**Invariant.** An id that the present or a former key has derived identifies its person without any record that a recovery can lose.

| Case in `recovery/` | How it showed | Cause | Fix |
|---|---|---|---|
| `lost_account_of_lost_key_not_revoked` | The user was created after a `replace-key` that the recovery lost too. PATCH answered 404, and the key stayed live | The command's remedy displaced the only key that could verify the id | `replace-key` collects the former keys from every `keys.replaced-NUMBER.json` |
| `lost_account_of_expired_person_not_revoked` | The person's grant had expired. PATCH answered 404, and a later `grant renew` succeeded | The id had only a hash of the person, and the search covered live grants | The id contains the person, followed by the tag. The server reads that person's last grant |
| `recreated_renamed_user_is_other_person` | The provider had renamed the user, and created them again after the 404. Their deactivation answered 200, and revoked only a new person | A creation found an enrolled person only by address, and the recovery had lost the new one | Before it answers 404 for an id that identifies a person, the server stores the id. A creation adopts the person of a stored id that derives from its `externalId` |

A route that lists the persons of the control log was the alternative for the second. It would scan the whole log for each lost id. No release has the shorter id.
A revocation marker cannot fix the third by itself: the case has no partner, so the marker is lost with the account, and only the provider's request still has the id.

**Cost.** The id of an enrolled person's account has 128 characters. Each creation lists the stored ids, of which there is one per lost account. On a full station a GET of a lost id answers 503.

## A former address

The tester's lead was right. The deactivation of a lost account took the name of an arbitrary live grant, and revoked the persons without an account who had that address by then.
If the names differ, it now takes that of the last grant (`recovery_archive/lost_account_revokes_reassigned_address`). The archive returns grants in the order of their commits. The order of grants that only partners return was not checked.

## Open

- A provider that creates a renamed user again, and has not sent the lost id first, gets a new person (`recovery/user_recreated_without_lost_id_is_other_person`). The marker of [the ids of 6391ee76](lost-account-of-enrolled-person.md), keyed by the `externalId`, would fix that where a partner or an archive exists.
- `AddressPerson` is write-once, so an address that a thief of `keys.json` gives to a person outlives `replace-key`, by a rename (`persons/stolen_key_keeps_address_after_replacement`) or, by the code, by a new grant. While that person has a key, the station refuses an enrolment of the address. If they have no account, a SCIM user with the address gets their person, though no key before `link`.
  Requiring a live grant with that name would also drop the address of a real rename whose account `replace-key` has discarded, and that user's deactivation would then miss the person. A fix needs a log per address, whose entries name the grant of their writer.
