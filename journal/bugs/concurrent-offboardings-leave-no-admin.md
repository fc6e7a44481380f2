# Two overlapping offboardings left a circle without an admin

**Found by** a model acting as tester: `offboarding/concurrent_offboardings_leave_no_admin`.

**How it showed.** Both admins of a circle left it, and nobody could manage its other members.

**Cause.** Each command counted the other admin, whose keys were revoked, as remaining.

**Fix.** An admin without a key does not count if the circle has a member below that role. Each command revokes before it checks, so at least one person stays. The key of `--new-owner` is checked again after the handover.

**Cost.** An offboarding needs `--new-owner` also if the other admin's grant has only expired, or if they left with `--keep-memberships`.

**Across organizations.** The grants of another organization cannot be read, so its admins always count, and two organizations could still remove both. The station now refuses a `member.leave` under the temporary key's scope if it
would leave such a circle. With `--new-owner` the command then repeats the handover. Realm rules, other departures and the 0.2.0 command are unchanged. An admin whom an earlier entry of the same proposal may remove does not count, which can cost a repetition.

**Tests.** The case, `offboarding/two_organizations_offboard_both_admins`, `persons/new_owner_follows_departed_admin` and `offboarding/one_batch_offboards_both_admins`.
