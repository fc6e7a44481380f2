# A listing confirmed prefixes of an erased key

**Found by** a model acting as tester.

**How it showed.** After the erasure of an immutable record, only a right prefix listed it.

**Cause.** The key index ignored redactions until a page met the record.

**Fix.** The index follows redactions. It notes an erased current version, lists it among the records without a key, and drops the plaintext key when a lookup meets it. A closed realm's index restarts after a redaction. Restarting after every redaction could starve a large circle.

**Test.** `privacy/listing_finds_erased_key_by_prefix`.

**Cost.** One event lookup per redaction in a listed circle, if the realm has a policy.
