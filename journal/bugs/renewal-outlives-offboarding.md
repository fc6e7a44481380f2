# A renewal that overlapped an offboarding kept a live key

**Found by** a model acting as tester: `offboarding/renewal_outlives_offboarding`. `person rotate-key` and `grant revoke NAME` had the same race.

**How it showed.** Both commands succeeded, and the offboarded person created a realm.

**Cause.** A revocation listed the person's grants once, and a renewal checked the old grant only before its commit.

**Fix.** A revocation of all keys lists them again until none is left. A renewal or rotation checks the old grant again after its commit. If that is revoked, it revokes the new grant
and saves no file. So at least one of two commands sees the other. The Python and TypeScript SDKs renew only agents, whom the station protects.

**Cost.** One more read in each command. Two overlapping rotations of one person can revoke each other's keys.

**A killed rotation, or a renewal by 0.2.0,** made no second check. The station now refuses a person's grant whose basis precedes the commit that left them without a grant. The offboarding also revokes the keys that appeared while it ran, and then fails so that it is repeated.
A program that signs a person's last revocation and a new grant with one basis must sign the grant again.

**A whole offboarding between the check and the basis** escaped that rule. A renewal or rotation now checks the old grant after it has fetched its basis (`persons/paused_rotation_restores_person`), which costs a rotation one more read.

**Open at the time.** A grant that 0.2.0 signs after the whole offboarding, or that the root signs, whose events have no basis, [equals a deliberate restoration](renewal-restores-revoked-person.md). It stays live if its command is killed or of 0.2.0
(`upgrade/paused_released_renewal_restores_person`, expected to fail). The station gets the same event as for a restoration, so it could refuse one only with the other.

**Tests.** The case, `offboarding/rotation_outlives_offboarding`, which forces eight orders, `offboarding/interrupted_rotation_outlives_offboarding` and `upgrade/released_renewal_outlives_offboarding`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
