# A wide invitation exceeds a proxy's body limit (open)

**Found by** a model acting as tester.

**Symptom.** An invitation to 4,000 circles fails with `request_too_large` behind nginx with default settings.

**Cause.** Since 2130c21 the additions of one member share a request, whatever its size.

**Status.** Not fixed. A byte limit would split the invitation, and the member's streams would then silently skip events again (`bug-wide-invitation-skips-events.md`), which is worse than a refusal. A fix needs streams that deliver the backlog of a circle that is added later.

**Test.** `clients/wide_invitation_exceeds_nginx_limit`, expected to fail.
