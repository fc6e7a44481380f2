# `grant renew` restored a revoked person

**Found by** a model's review, and reproduced by a model acting as tester: `persons/renewal_restores_revoked_person`.

**How it showed.** A person was offboarded. Renewing an earlier, expired file of theirs exited 0, and the person posted.

**Cause.** Only live grants are revoked. The command asked the station about the file's grant, and took `grant_expired` for "not revoked". The Rust SDK's `renew_credential` asked nothing.

**Fix.** The station records when a revocation leaves a person without a grant, also one that a recovery returns. It then answers `grant_revoked` for each expired grant of theirs from before that time.
That also corrects released commands. `renew_credential` now makes the same check. The Python and TypeScript SDKs renew only agents.

**What failed.** A first attempt refused a revoked key at the station. But a renewal draws a new key.

**Cost.** A control commit that revokes a person scans the live grants once.

**Test.** `restore::revocations::expired_credential_of_a_revoked_person_is_not_renewed`, and the case.

**No fix.** The station still commits a new grant for a revoked person that their issuer signs without asking. In signed format 1 that is the same object as the one with which `person rotate-key` restores a person,
and `person offboard` leaves their realms, so refusing it would break both. Persons revoked before every node was upgraded have no record.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
