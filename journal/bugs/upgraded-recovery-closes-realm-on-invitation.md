# An invitation closed a realm in a recovery that 0.2.0 had begun

**Found by** a model acting as tester: `upgrade/upgraded_recovery_closes_realm_on_invitation`, which is also the test.

**How it showed.** After `recover --skip-unreachable` under 0.2.0 and the upgrade, adding a person of the skipped organization stopped a working realm, and `--reopen` failed.

**Cause.** Such a recovery has no marks of open realms, so each realm was judged by its present members.

**Fix.** Once every node runs this version, any commit during a recovery marks its realm as open, not only a genesis. A realm that an invitation closed before the upgrade still waits for that member.
