# A malformed head lets a lost version overwrite a record

**Found by** a model acting as tester, by reading [the fix for failed reads](failed-head-read-allows-lost-version.md), which leaves it open.

**How it shows.** After a client's first receipt under a recovered station's key, a proxy answers its read of the head with status 200 and an HTML page. The put returns the cursor of a lost commit. The next put expects that lost commit's version, commits, and replaces the confirmed value. All three SDKs do that.

**Cause.** They take every error that is not retryable to mean that the signer may not read the realm. That includes a response that does not parse.

**Fix.** The SDKs ignore only a node's final refusal. By the same tester's lead, a node no longer asks an organization that only a client's header names.

**Test.** `generations/malformed_head_allows_lost_version`.
