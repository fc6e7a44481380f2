# A recovery ended the memberships of a reactivated user

**Found by** a model acting as tester, in the fix of [lost deactivations](lost-deactivation-keeps-memberships.md).

**How it showed.** A user was deactivated, reactivated and invited to a partner's realm. After the restore of an earlier backup, the access server removed them from that realm, which had lost nothing.

**Cause.** A reactivation first revokes the person again, with a deactivation's marker, and then lifts that revocation. A partner returns the revocation, but not what lifted it.

**Fix.** A reactivation also revokes a marker of its own, and the search for lost deactivations skips such a person. They stay revoked until the provider repeats the reactivation.

**Test.** `recovery/lost_reactivation_ends_memberships`.

**Cost.** One more revocation per reactivation. Memberships that the backup holds stay, also if the lost deactivation had ended them.
