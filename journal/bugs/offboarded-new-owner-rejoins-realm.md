# An offboarded person became a realm's only owner

**Found by** a model acting as tester.

**Symptom.** `person offboard S` ran while `person offboard O --new-owner S` was past its first check. Both reported `has_left_all_realms`, and S was the realm's only owner, without a key.

**Cause.** The new owner's key was checked again only for child circles.

**Fix.** `appoint_owner` checks it before and after its commit. Without a key, O stays in the realm and the command reports `last_owner`.

**Test.** `offboarding/offboarded_new_owner_rejoins_realm`.

**Cost.** Two more reads per realm that gets a new owner.

**If S left between the first check and the commit,** S was a member again, without a key. The command now removes a member whom it has just added, and its temporary key has `member.remove` for that (`offboarding/new_owner_undoes_offboarding`).
A command that is killed between the two commits leaves S in the realm until it is repeated ([the fix](offboarding-selects-other-person.md)).
