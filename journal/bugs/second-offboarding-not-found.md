# An offboarded person could not be offboarded again

**Found by** a model acting as tester.

**Symptom.** Another organization invited an offboarded person. `person offboard FULL_ID` exited with 4, and the person stayed a member.

**Cause.** The command took a temporary last grant as proof that nothing was left to do.

**Fix.** It renews that grant like any other.

**Cost.** Repeating a finished offboarding now succeeds with no realms, instead of `not_found`.

**Test.** `offboarding/second_offboarding_not_found`.
