# A recovery omits the archived persons of an administrator revoked under 0.2.0

**Found by** a model acting as tester: `upgrade/upgrade_loses_persons_of_revoked_administrator`, which is expected to fail.

**How it showed.** Under 0.2.0: a backup, an enrolment, and the revocation of its administrator. After the upgrade a round archived the person's grant. A recovery from that backup exited with 0, and the person got `unknown_grant`. Their events stay valid.

**Cause.** Version 0.2.0 archives revocations and no grants, so the revocation is in an earlier volume than the grant. `commit_recovered_grants` needs a live issuer.

**Open at the time.** No fix was written. The state machine would have to take the revoked issuer's grant from the person's bundle, which changes `Command::RecoverGrants`. Deferring the revocations is not enough, since the administrator can be later than the backup too.
A second reading ended without code as well. `ArchivedGrant` has only the id of the bundle, and both `has_issuer_signature` and `add_grant` take the issuer from the live grants. A fix must check the grant against the issuer's chain,
show that it was issued before the revocation, and exclude everybody whom a revocation covers. A mistake there restores revoked access, whereas a new grant repairs the omission.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
