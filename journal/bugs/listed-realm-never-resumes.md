# A listed realm did not resume after a return

**Found by** a model acting as tester: `reads/listed_realm_never_resumes`.

**How it showed.** After a removal and a new invitation, the stream of all realms stayed at `access_ended`.

**Cause and fix.** The removal made the node treat the realm as a pending invitation. A realm that the request lists, or that the stream has reported, now needs no acceptance.

**Test.** The case.

**Cost.** None.
