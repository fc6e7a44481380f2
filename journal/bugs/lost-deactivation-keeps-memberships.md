# A recovery left a deactivated user's memberships

**Found by** a model, by reading.

**How it showed.** A recovery lost the records of a SCIM deactivation, and a partner returned its revocation. The person stayed a member of their realms, since the provider had had its 200.

**Cause.** Only the task record made the server end memberships.

**Fix.** At its start and after each recovery, an instance compares the active accounts with the live persons. For each revocation that carries the deactivation's marker, it writes the account and the task again. The task has no addresses, which a later user may have taken.

**Test.** `recovery/lost_deactivation_keeps_memberships`.

**Cost.** One listing of accounts and one of persons at each start and recovery, and one read of a head every 5 s.
