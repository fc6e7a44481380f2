# `person rotate-key` gives a renamed SCIM user an arbitrary former name

**Found by** a model acting as tester. No fix caused it. [The fix for linked persons](rotate-key-undoes-rename.md) does not cover it.

**How it shows.** The provider creates a user and renames them. After `person rotate-key NEW_ADDRESS --root-key`, the person's only name is any of those that they have had: after one rename, the former one in half of the runs. `person list` lacks the new address.

**Promise.** docs/access.md, "Change `userName`".

**Cause.** For a person whom the access server has enrolled, a rename issues another grant, so `is_renamed` is false. None of these grants expires. `select_current_grant` takes an arbitrary one of those that last longest, and the command revokes the others.

**Fix.** If their names differ, the command takes that of `find_last_person_grant`, as the deactivation of a lost account does.

**Test.** `persons/rotate_key_selects_former_name`.
