# A person without a live grant could not be offboarded

**Found by** a model acting as tester.

**Symptom.** `person offboard` exited with 4, and the person stayed in every realm.

**Cause.** The temporary key renews one of the person's grants, and servers list only live ones.

**Fix.** Given the full id, the command reads the person's last grant from the control log, through a route for administrators.

**Cost.** One backward scan of the control log, whose duration on a long log was not measured.

**Test.** `offboarding/expired_person_cannot_be_offboarded`.
