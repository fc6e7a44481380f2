# An offboarding left a realm to an owner without a key

**Found by** a model acting as tester.

**Symptom.** The other owner's grant was revoked. `person offboard` left the realm, and a repetition with `--new-owner` could appoint nobody.

**Cause.** The other owners' keys were checked only with `--new-owner`.

**Fix.** They are always checked. Without the option, the person stays and the command reports `last_owner`.

**Test.** `offboarding/offboarding_leaves_owner_without_key`.

**Cost.** One more read of the members per owned realm. `--new-owner` is needed also if the other owner's grant has only expired.
