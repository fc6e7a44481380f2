# The stream of all realms skipped a child circle after an invitation

**Found by** a model acting as tester: `reads/all_realms_skips_after_return`.

**How it showed.** After `member remove`, `post` and `invite` to a child circle, `events` listed the post and the stream did not.

**Cause and fix.** An invitation committed each membership separately. The stream reopened at the first commit and passed the child circle's backlog. All three SDKs now send the new memberships in one ordered batch, which the station commits together.

**Test.** The case, and the behaviour case "an invitation adds its memberships in one commit".

**What remains.** One cursor cannot replay a circle that is joined in a later commit, as with two `member add` commands or an older client. The stream then delivers that `member.add`, and the client can list the circle.
