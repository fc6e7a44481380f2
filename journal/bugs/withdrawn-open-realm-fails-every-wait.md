# An open realm of a withdrawn station fails every `--wait`

**Found by** a model acting as tester.

**Symptom.** `grant revoke --wait` exits with 6 for good, although the revocation is in force.

**Cause.** The wait includes the station of every open realm. Leaving or closing the realm needs a commit of that station.

**Limit.** The wait cannot simply omit the station: it still orders the realm for members that lack the withdrawal, so the wait would confirm a revocation that is not in force there. The station's nodes cannot be reached after the withdrawal, so no confirmation can be obtained either, and status 6 is the true answer under promise P5.

**Remedy.** The operator gives the station up by denying it. The wait then omits it, and the report says so. If no other partner remains, the wait writes to the archive.

**Test.** `reads/withdrawn_open_realm_fails_every_wait`. It first required success after the withdrawal alone, which would have been a false confirmation.
