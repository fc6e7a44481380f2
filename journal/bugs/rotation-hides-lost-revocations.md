# A key rotation after a rollback hid lost revocations and the archive's proof

**Found by** a model acting as tester of [the previous fix](rotation-hides-rollback.md).

| Case | How it showed | Cause |
|---|---|---|
| `recovery/rotation_after_rollback_loses_revocation` | `recover` exited with 0, and a person whose revocation `--wait` had confirmed could post | A partner counted as checked once it listed no lost commit |
| `recovery/rotation_after_rollback_ignores_newcomer_revocation` | The same, with a partner that the snapshot did not know | Only claims used the rotation log. Revocations used the key that was recorded at the halt |
| `recovery_archive/rotation_after_rollback_ignores_archive` | The archive returned with a lost commit, and the station went on signing | Its proof ignored the volumes of retired keys |

**Fix.** The check also asks for the own checkpoints that an organization holds, and one with an absent revocation leaves it unchecked. A recovery takes revocations from the earliest unchecked key on. The archive's proof covers the keys for which it is unchecked.

**Cost.** One more call per organization and rotation.

**What remains.** As without a rotation, a lost revocation that only a partner holds does not halt a running station.
