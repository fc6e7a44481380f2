# A wide invitation made a stream skip events

**Found by** a model acting as tester.

**Symptom.** After an invitation to 200 circles, `tail --all` printed 127 of their 200 posts.

**Cause.** All three SDKs split the memberships at half of the send window. The stream reopened at the first commit and passed over the other circles.

**Fix.** A batch is extended over consecutive additions of one member, up to the 4,096 events of a request.

**Cost.** Such a request can exceed the window and 1 MB, so it [is compressed](wide-invitation-exceeds-nginx-limit.md).

**Test.** `writes/wide_invitation_skips_events` and `writes/wide_sdk_invitation_is_split`.
