# A recovered closed realm kept redacted bodies in the mirror

**Found by** a tester (a model), on real processes.

**How it showed.** After a recovery, a body that was redacted in a closed realm stayed in `data/mirror/` on every node of the station.

**Cause.** A recovery copies the realm into the mirror, which dropped that copy only once the governed ledger was ahead. A closed realm gets no further commit.

**Fix.** The mirror also drops its copy once the governed ledger has the whole closed realm. It costs nothing.

**Test.** `recovery_bodies/recovered_closed_realm_keeps_body`.
