# Open: an idempotency key's fingerprint confirms guesses of redacted text

**Found by** a model acting as tester: `deletion/fingerprint_confirms_redacted_text`.

**Cause.** The fingerprint hashes the content with the actor's secret, which never changes. Only that actor, or whoever holds its organization's data, can test guesses.

**For 24 hours no fix keeps the promise of keys.** The same content under the key must return the first receipt, and other content must fail with `idempotency_conflict`. So the actor can test each guess by sending it, whatever the header holds. After the redaction of `code 7`, ten repetitions with `code 0` to `code 9` succeeded only for that one. The case guesses within those 24 hours, so a change of the formula would pass it and hide nothing.

**Review by another model.** The argument holds for guesses that are sent, if a repetition after a redaction must still be told from other content. It does not cover two things. The case guesses offline, at the speed of a hash and without a live grant or membership, and only a secret that the actor never gets would end that. And a node could give every repetition of a redacted transaction one answer that commits nothing and confirms nothing, which changes the promise of keys for those transactions. Both need the translation below. So this is a conflict between two promises and a costly fix, not a proof that none exists.

**After 24 hours a fix exists.** Only the first of these was tried:

| Option | Assessment |
|---|---|
| Mask the fingerprint with the bodies' salts | After a redaction nobody can compare a repetition. Either a retry gets a conflict, or other content is reported as committed |
| Mask it with a secret per day, which a node gives out for two days | It keeps the promise, and ends the actor's guesses after two days. The organization can still derive the secret |

Both make a repetition's fingerprint differ from the first, so the station answers `idempotency_conflict`, after which released clients do not look the key up. The client's node would have to unmask both and translate that refusal, on every path of submission.

**The attempt.** [salted_fingerprint.py](../experiments/salted_fingerprint.py) is a client that adds its body's salt to the fingerprint, against an unchanged node.

| Check | Result |
|---|---|
| The header confirms the text without the salt, which a redaction erases | No, so the case would pass |
| A repetition with a new salt | `idempotency_conflict`, like other content. A new client could tell the two apart by the first body's salt, but only until a redaction or the body's expiry |
| A repetition by the CLI of 6391ee76 | `idempotency_conflict`, "the idempotency key was used for other content" |

The last answer is wrong, and a caller who believes it takes a new key and commits twice. That is worse than the bug, by which an actor confirms text that they wrote themselves. A node can translate the refusal only while it has the salt, so the mask needs
a secret of the organization that outlives the body by 24 hours, a route that gives it out, and the translation on every path of submission, in addition to the three SDKs. That was not built.
