# An event committed after a permanent refusal

**Found by** a model acting as a tester.

**How it showed.** An admin's removal of an owner got `insufficient_role`. The owner became a writer, and a delayed copy of the removal committed.

**Cause.** Refusals under rule V8 are permanent because a role must be as old as the basis. The role that `member.remove` and `member.set_role` require depends on the target too, and the state does not show when a target was demoted.

**Fix.** The state machine records the id of each such event that it refuses to an admin, and refuses every later copy. The records do not move with a realm, so a new station refuses an admin's event of these two actions
with `role_newer_than_basis` if its basis precedes the transfer; clients then sign it again. It is a rule of the station from machine version 5 on, so no log becomes invalid.

**Cost.** One control record of about 100 bytes on disk for each such refusal, for good. A restore from a backup loses later records, which [another rule](restore-loses-role-refusal.md) covers.

**Test.** `writes/permanent_refusal_commits_later`.
