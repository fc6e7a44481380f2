# Two offboardings left a realm whose only owner had no key

**Found by** a model acting as tester. A gap of 9d1c926.

**How it showed.** The first owner stayed a member because of a child circle. The second one then left, and `--new-owner` appointed nobody.

**Cause.** The command counted an owner whose keys were revoked.

**Fix.** Owners, and admins of child circles, count only if they have a live grant or belong to another organization.

**Cost.** A read of the members and of grants for each circle that the person manages. The new owner is also appointed beside an owner whose grant has only expired.

**Test.** `offboarding/second_offboarding_leaves_no_owner`.
