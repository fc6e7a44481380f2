# Open: a key's fence does not cover its own proposal

**Found by** a model acting as tester, in the unreleased [fences](other-client-refused-before-commit.md).

**How it showed.** A repetition under a key gets `record_held`, and the delayed first call commits. The repetition, the holder's release and the first call were in one proposal, in that order. Three separate requests that waited for a paused node did that too.

**Cause.** `refuse_fenced_transactions` reads all fences before the proposal's commits are built, and `record_key_fences` writes them afterwards.

**Likely fix.** In `record_key_fences`, if a later transaction of the same actor and key has committed in this proposal, replace the refusal with a retryable error. The client's next attempt then gets the first call's receipts. `KeyedTransaction` needs the key for that.

**Test.** `writes/delayed_call_commits_beside_refusal`, expected to fail.
