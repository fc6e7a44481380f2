# An offboarding with `--new-owner` left a realm without an owner who has a key

**Found by** a model that reviewed the fix for circles without an admin, which caused it.

**How it showed.** The only owner was also the only admin of a circle that the new owner was not in. The keys were revoked, and the new owner stayed a writer.

**Cause.** The error for that circle ended the command before the root circle was handed over.

**Fix.** The root circle is handed over in that case too. The person stays a member until a repetition names a member of the circle. It costs one more read.

**Test.** `offboarding/offboard_leaves_realm_without_owner`.
