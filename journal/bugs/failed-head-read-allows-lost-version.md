# A failed read of the generation let a lost version overwrite a record

**Found by** a model that read the SDKs' handling of receipts. The test is `generations/failed_head_read_allows_lost_version`.

**How it showed.** A client's node was killed just after the client's first receipt under a recovered station's key, and stayed down for the retry timeout. The put returned the cursor of a lost commit. The client's next put expected that lost commit's version, committed, and replaced the confirmed value.

**Cause.** All three SDKs ignore a failed read of the head after a receipt under a new certificate. They convert the receipt with the old generation and make it the basis, so a lost version passes as a plain one. The comment there expects a later error for an old token, but a write sends no token to a node.

**Fix.** A retryable failure of that read makes the outcome `unknown`, so the receipt gives neither a token nor a basis. A final refusal is still ignored: that signer may not read the realm, as after leaving it.

**Cost.** A committed write can be reported as unknown if it is the first under a later station key, and no node answers afterwards.
