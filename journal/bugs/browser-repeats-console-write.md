# The console said "Not saved" for a write that the browser had sent twice

**Found by** a model acting as tester (`repeated_post`).

**How it showed.** A proxy kept a POST and closed the connection. Chromium repeated it without telling the page, which took the `version_conflict` for the verdict on its only copy. After the record's deletion, the first copy created it.

**Cause.** The refusal of a put that expects `absent`, or meets a hold, was not final.

**Fix.** A put outside a transaction can ask for a [fence](other-client-refused-before-commit.md), and the console's do. Once the realm's rules have refused one, no put that the actor has signed before can commit. The page signs again if an expiry dictates a token. It also repeats a request after status 429, which is no verdict.

| Rejected, by reading | Why |
|---|---|
| No refusal is final for the page | The creation of an existing record would never end, and would commit once someone deletes it |
| Read the record before the put | It narrows the race and leaves it |
| A keyed transaction | It raises the realm to rules version 2, which members of 0.3.0 cannot follow |
| A record per refused event | It grows without bound |

**Tests.** `writes/browser_repetition_reports_not_saved`. Two tests in `tests/access/console.js` expected the page to wait until the delayed copy commits. They now expect the refusal, and that every delayed copy is `expired`.

**Cost** (not measured). A state read per console put, and one more round trip for the first put after a refusal on an idle realm.

**Not covered.** A station with a node of 0.3.0 sets no fence: `upgrade/released_station_leaves_console_put_unfenced`, which is expected to fail. Neither does a refusal before the realm's rules, for which there is no case. By reading, the one at a memory limit does no harm: it is retryable, so the page repeats the write.
