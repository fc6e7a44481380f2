# A key rotation after a rollback made a member's commits unrecoverable

**Found by** a model acting as tester: `recovery/key_rotation_after_rollback_loses_commits`.

**How it showed.** A station returned from a block snapshot while its member was down, and rotated its key. `recover` then exited with 0 without the commit that the member held.

**Cause.** A recovery refused every key that the restored data had retired, on the assumption that the station held all that those keys had signed.

**Fix.** The leader checks that assumption. Before a rotation it asks every partner's nodes for their heads. Unless all answer within 1 s and none is ahead, it records the retired epoch, and keeps asking. A recovery accepts keys from the recorded epoch on.

Refusing the rotation would let one silent partner keep a stolen key current. Halting on the retired key's commit would let a thief stop the station after the rotation.

**Cost.** Up to 1 s for each rotation. While a partner has not answered, a stolen retired key can make claims in a recovery, like one that was retired after the backup. The record needs version 7 of the state machine.

**Tests.** The case.
