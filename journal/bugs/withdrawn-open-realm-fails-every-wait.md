# An open realm of a withdrawn station fails every `--wait`

**Found by** a model acting as tester.

**Symptom.** `grant revoke --wait` exits with 6 for good, although the revocation is in force.

**Cause.** The wait includes the station of every open realm. Leaving or closing the realm needs a commit of that station.

**Open.** Omitting the station was considered and not implemented: it still orders the realm for members that lack the withdrawal, so the wait would confirm a revocation that is not in force there. The station's nodes cannot be reached after the withdrawal, so no confirmation can be obtained either, and status 6 is the true answer under promise P5.

**Test.** `reads/withdrawn_open_realm_fails_every_wait` is expected to fail.
