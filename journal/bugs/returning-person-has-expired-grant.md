# An offboarded person could not return after their grant's expiry

**Found by** a model acting as tester.

**Symptom.** `person rotate-key --previous-bundle` failed with `grant_expired`, and `grant renew` with `grant_revoked`.

**Cause.** `rotate-key` always copied the earlier expiry.

**Fix.** It takes `--lifetime`. The default stays the earlier expiry, so that a key rotation never extends access implicitly.

**Test.** `persons/returning_person_has_expired_grant`.
