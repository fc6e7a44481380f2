# A former station without a member kept bodies

**Found by** a tester (a model), from a caveat in the documents: `transfer/former_station_keeps_bodies`. Its operator could export a message that was redacted after the transfer.

**Cause.** A former station released a realm once its mirror had a commit of the new station. Without a member it receives none.

**Fix.** It asks the new station whether the log continues, copies the log without bodies into its mirror, and releases the realm. It keeps the log because only it can certify a removal in its tenure.
Serving it the new station's first commit would have needed no new message, but would have shown it headers from after it left.

**Tests.** The case, and `transfer/released_realm_returns_with_bodies`, which has three nodes, a removed member and a transfer back.
The second failed in about half of its runs with a first version: a follower that returns can copy the log with bodies before it has applied the transfer. Each node now drops such a mirror also after the release, and fetches it again.

**Cost.** Peer channel 45, and one call per 5 s for each such realm until its next commit. The former station is no longer an accidental backup. If the new station is restored from before the transfer,
with no archive and no other member, the bodies are lost, and the realm waits for `accept-transfer --skip-bodies`.

**What remains.** A new station of version 0.2.0 does not answer.
