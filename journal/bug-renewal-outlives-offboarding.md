# A renewal that overlapped an offboarding kept a live key

**Found by** a model acting as tester: `clients/renewal_outlives_offboarding`. `person rotate-key` and `grant revoke NAME` had the same race.

**How it showed.** Both commands succeeded, and the offboarded person created a realm.

**Cause.** A revocation listed the person's grants once, and a renewal checked the old grant only before its commit.

**Fix.** A revocation of all keys lists them again until none is left. A renewal or rotation checks the old grant again after its commit. If that is revoked, it revokes the new grant
and saves no file. So at least one of two commands sees the other. The Python and TypeScript SDKs renew only agents, whom the station protects.

**Cost.** One more read in each command. Two overlapping rotations of one person can revoke each other's keys.

**Limit.** Both commands must be of this release: [the station cannot refuse the grant](bug-renewal-restores-revoked-person.md). A rotation that is killed between its commit and its check leaves its grant live (`clients/interrupted_rotation_outlives_offboarding`, expected to fail).

**Tests.** The case, and `clients/rotation_outlives_offboarding`, which forces eight orders.
