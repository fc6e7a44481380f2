# The console signed out when a replaced key was revoked

**Found by** a model acting as tester, by reading.

**Symptom.** With `console --follow`, a renewal and a revocation of only the old grant ended the page.

**Cause.** The page asked for a newer token only after `grant_expired`.

**Fix.** It also asks, three times, after `grant_revoked`.

**Cost.** Such a link signs out a few seconds later after a final revocation. It reads nothing meanwhile.

**Test.** `console_link_follows_renewals_until_the_revocation`, which needs Chromium.
