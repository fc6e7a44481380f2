# After a disk loss, realm lists waited for a denied realm

**Found by** a model acting as tester.

**How it showed.** The node refused every realm list for 30 s after each start. Later lists were incomplete, and no offboarding finished.

**Cause.** The list waited for every realm that a station had reported, also one that the mirror policy never fetches.

**Fix.** The wait ends once only such realms remain.

**Not changed.** The list stays incomplete and an offboarding unfinished, because any person may be in that realm.

**Test.** `reads/denied_realm_delays_realm_list`.

**Cost.** None.
