# A refused redaction confirmed a hidden event's circle and author

**Found by** a model, by reading.

**Symptom.** A person outside a circle, or outside the realm, who knew an event's id got `invalid_request` for a redaction with a wrong circle or author, and another error with the right ones.

**Cause.** The leader compared a redaction with its target before rule V8 had checked the signer.

**Fix.** If the signer lacks membership or scope in the named circle, the realm's rules refuse the event, whatever its target.

**What remains.** A writer who knows an id can learn that the realm has such an event, by naming a circle of their own. Accepting that redaction instead would confirm an erasure that has no effect.

**Test.** `privacy/refused_redaction_confirms_guess`, which failed before the fix.
