# A relayed request committed out of order after `unknown_evidence`

**Found by** a model acting as tester: `writes/unknown_evidence_reorders_request`.

**How it showed.** Another organization's node refused the first event of a request and relayed the second. The repetition at the signers' own node committed the first behind it.

**Cause.** Only a failed precondition kept the later parts of a request from being sent, but `unknown_evidence` holds only at one organization. By reading, an event of the relay's own organization overtook too, because it shared the part.

**Fix.** A part ends after a signer whose bundle the node lacks, and `unknown_evidence` blocks the realm's later events.

**Cost.** Those events are `unknown` with `timeout`, and must be submitted again without the refused one.

**Test.** The case.
