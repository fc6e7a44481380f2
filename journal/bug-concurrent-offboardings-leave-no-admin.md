# Two overlapping offboardings left a circle without an admin

**Found by** a model acting as tester: `clients/concurrent_offboardings_leave_no_admin`.

**How it showed.** Both admins of a circle left it, and nobody could manage its other members.

**Cause.** Each command counted the other admin, whose keys were revoked, as remaining.

**Fix.** An admin without a key does not count if the circle has a member below that role. Each command revokes before it checks, so at least one person stays. The key of `--new-owner` is checked again after the handover.

**Cost.** An offboarding needs `--new-owner` also if the other admin's grant has only expired, or if they left with `--keep-memberships`.

**Limit.** The grants of another organization cannot be read, so its admins always count. Two organizations that offboard a circle's two admins at the same moment can both succeed. That needs a check at the station, which has not been tried (`clients/two_organizations_offboard_both_admins`, expected to fail).

**Test.** The case.
