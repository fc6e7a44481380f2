# A key rotation hid a rollback from the station

**Found by** a model that read [the previous fix](rotation-after-rollback-loses-commits.md). The cases came later.

| Case | How it showed | Cause |
|---|---|---|
| `recovery/rotation_after_rollback_prevents_halt` | A member returned with a lost commit, and the station went on signing | No retired key halted the station |
| `recovery/rotation_after_rollback_ignores_newcomer` | `recover` exited with 0 without a confirmed commit | The rotation asked only the organizations of the rolled-back directory |
| None; from reading | The retired key stayed accepted for ever, and later rotations recorded nothing | `PutRecords` never replaced `UncheckedKeyEpoch` |

**Fix.** A replicated log has each rotation's time, and the keys about which each organization has answered. An organization that the station learns of later is asked too, if the consortium had admitted it by the rotation. Until it has answered, its certified commit of the retired key halts the station, and a recovery accepts that key from it.

**Cost.** The station cannot tell a lost commit from a thief's. An organization that has the stolen key and stays silent through the rotation can now halt the station once afterwards, as it could before it. One that has answered, or that is admitted later, cannot. Each rotation writes about 40 bytes per organization.

A model that reviewed this cost finds it smaller than the bug, which forks a realm, but larger than a halt: the recovery that the thief forces also takes the thief's revocations. No rule on the commit avoids it, since a thief can forge the first commit of a new realm. It could be narrowed: a station whose majority has never restarted together under the retired key was not rolled back, short of memory snapshots, and need ask nobody. After a theft, have the consortium withdraw a suspect that does not answer.

**What remains.** A membership's version serves as the admission time, so a newcomer without a dated membership is not asked. A [renamed one](rename-hides-newcomer.md) is. As without a rotation, a realm forks if it takes a commit before the member returns.

**Tests.** These cases, and `rotation_log.rs`.
