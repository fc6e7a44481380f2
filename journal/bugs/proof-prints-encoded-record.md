# `audit prove --body` printed a record's encoding

**Found by** a model acting as tester.

**Symptom.** The body appeared with its Borsh length prefixes, also in `audit verify`.

**Cause.** Every body was printed as a message.

**Fix.** A record's body is decoded. JSON keeps `content` and gains `record`.

**Cost.** None.

**Test.** `clients/proof_prints_encoded_record`.
