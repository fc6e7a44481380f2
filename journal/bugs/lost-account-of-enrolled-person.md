# A deactivation after a recovery left an enrolled person's key

**Found by** a model acting as tester.

**How it showed.** A recovery lost the account of a person whom an administrator had enrolled. PATCH and DELETE answered 404 and revoked nothing.

**Cause.** The person of a lost account was derived from its id, which held only for persons that the server had created.

**Fix.** The id of such an account has a second half: a keyed hash of the first half and the person. A deactivation of an unknown id of that length searches the live persons for it. A marker in the revocation log was the alternative, but the same recovery can lose it.

The id [now contains the person](lost-account-is-not-identified.md), which replaces that search.

**Test.** `recovery/lost_account_of_enrolled_person_not_revoked`.

**Cost.** One more request per creation, and one listing of persons per request for a lost id.

**After `replace-key`.** The new key could not compute the tag (`recovery/lost_account_of_former_key_not_revoked`). `keys.json` now keeps the revoked keys, and the search tries each of them, for the tag and for the identity nonce of a person whom that key had created. This also covers an enrolled person whose account `replace-key` has discarded.
A thief of a former key who also has the SCIM token can compute ids, so the search omits the persons of the present key, such as the service person. An unkeyed tag would have needed no former keys, but would let the token alone deactivate persons who have no address.

**Open: ids of 6391ee76.** Such an id is random, and a PATCH or DELETE carries nothing else. If a recovery has lost the account of an enrolled person, the request answers 404 and revokes nobody (`recovery/lost_account_of_6391ee76_not_revoked`).
A provider takes that for the success of a DELETE, so the server now logs a warning that names `person offboard`. A PUT revokes the person if its address has survived. A person whom 6391ee76 has created is found, because their nonce derives from the id.

This file used to argue that no fix exists. A second model has rejected that. It holds only for an account that was lost before an upgraded server had read it, or without a partner and an archive.
Otherwise the server can revoke `derive_marker(purpose, "ID/PERSON")` for each such account when it starts. That marker returns in a recovery, and the search reads its status for each live person.
Markers for the id alone and for the person's first byte would spare most of those reads. It was not built: the upgrade would add up to three permanent revocations per enrolled account, which every partner stores, and no time was left to measure that.
