# A node without floors let `realm create` repeat a lost realm's name

**Found by** a model acting as tester.

**Symptom.** With `mirror/` and the floors lost and the station down, `realm create` took the lost realm's name. Posts by that name went to the new realm, and the name was ambiguous once the station returned.

**Cause.** The node cannot know which realms it has served, and answered the name's lookup with an empty list.

**Fix.** That lookup gives `replica_behind` while a station whose realms the organization has mirrored has not reported since the loss. That record is replicated, so a member that never shared a realm blocks nothing.

**Cost.** Such a node creates no realm from the CLI until that station answers, is in `denied_stations` or is withdrawn. It cannot tell a new name from a lost one, so `reads/lost_floors_deny_realm_name` now creates its second realm before the loss.

**Test.** `reads/lost_floors_repeat_realm_name`.
