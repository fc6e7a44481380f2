# A record's erasure matched no event

**Found by** a model acting as a user. A consumer that matched redactions by `message_id` kept erased values, because a `record.put` had none.

**Fix.** Record writes get the id that their redaction names, in the API and in `audit events`. The `message` filter takes them too. Matching by `post` would be wrong: a redaction with another author or circle has no effect.

**Test.** `records/record_erasure_matches_no_event`.
