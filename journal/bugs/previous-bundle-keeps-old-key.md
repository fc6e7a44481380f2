# `person rotate-key --previous-bundle` left a live key valid

**Found by** a model acting as tester, as a lead.

**How it showed.** The old key of a person who still had a live grant worked after the rotation.

**Cause.** The option assumed that the person had no live grant, and did not check.

**Fix.** Every rotation without `--keep-old-keys` ends by revoking the person's other keys.

**Cost.** A script that added a second key this way needs `--keep-old-keys`.

**Test.** `user::enrolment::rotation_from_an_earlier_credential_revokes_a_live_key`.
