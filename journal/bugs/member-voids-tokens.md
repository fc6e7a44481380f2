# A member's unsigned answer voided a realm's valid tokens

**Found by** a model acting as tester: `peers/former_member_voids_tokens`, which is also the test.

**How it showed.** A former member answered the exchange of generations with `first_commit` 0. Every earlier cursor and record version then failed with `invalid_cursor`, in every organization.

**Cause.** A backup lacks the generations that followed it, so a recovery takes the lowest `first_commit` that a member remembers. It checked nothing.

**Fix.** Each recovery takes a new key. If the recovery's key directly follows that of the restored state, no generation can be missing, and the members' answers are ignored. Otherwise they must be values that a recovery can have made.

**No fix.** With keys in between, a dishonest member can still name an earlier first commit, since existing generations are unsigned. Ignoring it could accept a lost token, which is worse than refusing a valid one.
