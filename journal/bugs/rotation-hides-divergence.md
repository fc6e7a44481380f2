# A key rotation left a member's followers without `diverged`

**Found by** `check simulate --seed 6`, in which the station rotated its key 3 ms before the member's gateway stored the proof. A model acting as tester then showed it on real nodes without that race: one follower is down during the proof and the rotation.

**How it showed.** The gateway reported `diverged`. Its followers served the abandoned branch without a `stop_reason`.

**Cause.** Both keys of the forwarded proof were retired, so a follower ignored it. The station proves the fork again under each new key, but the stopped gateway dropped that proof unread.

**Fix.** A diverged node judges further fork proofs. One with the same verdict under a later key of the same station replaces the stored proof, and is forwarded. The reported commit number stays.

**Not chosen.** A follower could believe the later of two retired keys if a sibling sends them. The message has no verdict, so a sibling's old proof about another member could stop a realm that is on the right branch.

**Cost.** One stored and forwarded proof per rotation and diverged realm, within the station's 32 MiB.

**What remains.** A follower that learns of the new key before the proof reports nothing until the station reaches its gateway: `forks/known_rotation_hides_divergence`, which is expected to fail. By reading, the same holds if the gateway runs an earlier release.

**Test.** `forks/rotation_hides_divergence`.
