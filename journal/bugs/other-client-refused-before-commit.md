# Open: another client's repetition is refused while the first call can still commit

**Found by** a model's review. **Test:** `writes/other_client_refused_before_commit`.

**Cause.** A refusal leaves the key free, and only the first client knows that a copy of its transaction is still in transit.

No client can fix this: the second one sees the same answers with and without that copy. The station must refuse the delayed copy and still take a later call under the key. On an idle realm both have the same basis, and a hold ends without a commit, so nothing in today's events separates them.

None of these was built:

| Option | Assessment |
|---|---|
| A refusal takes the key | It breaks the promise that a refused transaction leaves its key free |
| The nonce holds the signing time, and the leader refuses what was signed before a refused call | It depends on the clients' clocks, and a new leader forgets it |
| The station stores a counter per refused key. A transaction names the counter in its nonce, and one that names an older value is signed again | It is a full fix for new clients. It needs a replicated record per refusal, with expiry, disk accounting and a rule for transfers and recoveries |
