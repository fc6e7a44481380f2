# A deactivation after a recovery left an enrolled person's key

**Found by** a model acting as tester.

**How it showed.** A recovery lost the account of a person whom an administrator had enrolled. PATCH and DELETE answered 404 and revoked nothing.

**Cause.** The person of a lost account was derived from its id, which held only for persons that the server had created.

**Fix.** The id of such an account has a second half: a keyed hash of the first half and the person. A deactivation of an unknown id of that length searches the live persons for it. A marker in the revocation log was the alternative, but the same recovery can lose it.

**Test.** `recovery/lost_account_of_enrolled_person_not_revoked`.

**Cost.** One more request per creation, and one listing of persons per request for a lost id.

**After `replace-key`.** The new key could not compute the tag (`recovery/lost_account_of_former_key_not_revoked`). `keys.json` now keeps the revoked keys, and the search tries each of them, for the tag and for the identity nonce of a person whom that key had created. This also covers an enrolled person whose account `replace-key` has discarded.
A thief of a former key who also has the SCIM token can compute ids, so the search omits the persons of the present key, such as the service person. An unkeyed tag would have needed no former keys, but would let the token alone deactivate persons who have no address.

**Limit.** An id of 6391ee76 is random, and a PATCH or DELETE carries nothing else. If the recovery has lost the account, nothing that survives connects the id with a person. The request answers 404. A PUT has the address, and revokes the person.
