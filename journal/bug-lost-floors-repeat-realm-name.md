# A node without floors lets `realm create` repeat a lost realm's name

**Found by** a model acting as tester.

**Symptom.** With `mirror/` and the floors lost and the station down, `realm create` takes the lost realm's name. Posts by that name go to the new realm, and the name is ambiguous once the station returns.

**Cause.** The node cannot know which realms it has served.

**Open.** Requiring a complete realm list was considered and not implemented: a new node is in the same state, so it could create no realm while any member of the consortium is down.

**Test.** `clients/lost_floors_repeat_realm_name` is expected to fail.
