# A deactivation after a recovery left an enrolled person's key

**Found by** a model acting as tester.

**How it showed.** A recovery lost the account of a person whom an administrator had enrolled. PATCH and DELETE answered 404 and revoked nothing.

**Cause.** The person of a lost account was derived from its id, which held only for persons that the server had created.

**Fix.** The id of such an account has a second half: a keyed hash of the first half and the person. A deactivation of an unknown id of that length searches the live persons for it. A marker in the revocation log was the alternative, but the same recovery can lose it.

**Test.** `recovery/lost_account_of_enrolled_person_not_revoked`.

**Cost.** One more request per creation, and one listing of persons per request for a lost id. Ids that were issued earlier, or before a `replace-key`, identify nobody.

**Open.** `recovery/lost_account_of_former_key_not_revoked` is expected to fail. `keys.json` could keep the former keys to recognize their ids; that was not built. An id of 6391ee76 is random, so nothing that survives the recovery connects it with a person.
