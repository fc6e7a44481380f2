# A repetition that had read an older version set no fence

**Found by** a model acting as tester (`unfenced_key`).

**How it showed.** A worker's keyed transaction was delayed. Another worker repeated it with an older remembered version and got `version_conflict`. The first call then committed.

**Cause.** A conflict with an exact version set no [fence](other-client-refused-before-commit.md), on the argument that no call with that version can commit. But a worker's remembered versions and a function's reads are not in the fingerprint, so two calls under one key can expect different ones.

**Fix.** The exception is deleted.

**Test.** `writes/older_version_conflict_sets_no_fence`.

**Cost** (not measured). Each keyed conflict appends about 100 bytes to the ledger's log. The next call under that key takes one more round trip, unless its basis is a later commit than the head at the refusal.

## Open: the first call is by a client of 6391ee76

`writes/released_call_commits_after_refusal` still fails. No option was built.

That client sets no token, and after `stale_basis` it waits for a later commit before it signs again. On an idle realm its delayed transaction and its next call have the same basis, and differ only in random bytes. The station must therefore take both or neither.

| Option | Why not |
|---|---|
| Fence transactions without a token too | After a hold's end on an idle realm, a released program could not commit under its key, nor under one in 256 of its other keys. Its documents promise that a refusal leaves the key free |
| Only for the key that a new client's refusal names | It breaks the same promise for that key. A fence also holds only one key, so the next refusal would end the protection or widen it |
| The station makes a commit with each fence | A commit needs an entry, which released members must be able to verify |
