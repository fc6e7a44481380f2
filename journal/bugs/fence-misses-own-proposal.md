# A key's fence did not cover its own proposal

**Found by** a model acting as tester, in the unreleased [fences](other-client-refused-before-commit.md).

**How it showed.** A repetition under a key gets `record_held`, and the delayed first call commits. The repetition, the holder's release and the first call were in one proposal, in that order. Three separate requests that waited for a paused node did that too.

**Cause.** `refuse_fenced_transactions` reads all fences before the proposal's commits are built, and `record_key_fences` writes them afterwards.

**Fix.** If a later transaction under the same fence has committed in the proposal, the refusal becomes `overloaded`. The client's next attempt gets the first call's receipts.

**Test.** `writes/delayed_call_commits_beside_refusal`.

**Cost.** Another key of that person that shares the fence can need one more attempt.
