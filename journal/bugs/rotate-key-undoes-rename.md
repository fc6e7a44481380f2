# `person rotate-key` undid a SCIM rename

**Found by** a model acting as tester. It was a gap of [the rename of hosting grants](scim-rename-misses-linked-person.md).

**How it showed.** The provider renamed a linked user, and an administrator ran `person rotate-key NEW_ADDRESS`. The person then had only the former address.

**Cause.** `GrantRequest::renewal` copies the grant's `name_hash`. The rename is an annotation of the old grant's id, and ends with it.

**Fix.** A grant's view has `is_renamed`. If any live grant of the person has it, `rotate-key` issues the new grant with that name, also with `--previous-bundle`.
`replace-key` still copies the hash while it cannot read the accounts: the rename may be a thief's, and the repetition takes the name from the account.

**Test.** `persons/rotate_key_undoes_rename`.

**Cost.** One more listing per rotation, and one more annotation read per listed person grant.
