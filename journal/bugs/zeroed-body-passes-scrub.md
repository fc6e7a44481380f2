# Damage that looks like an erasure passed the scrub

**Found by** a model acting as tester.

**How it showed.** With a body's first byte set to the erasure marker and its checksum zeroed, the scrub reported nothing and the body read `gone`.

**Cause.** An interrupted erasure leaves the same bytes, and only the bytes were examined.

**Fix.** The ledger looks up the redaction of each erased body. Without one, a partly zeroed body is damage for reads, scrubs, snapshots and backups.
A wholly zeroed one is also what a lost redaction leaves, or one after a snapshot's checkpoint. So it still reads `gone` and blocks no snapshot, and the node's scrub reports its event.

**Tests.** `damage/zeroed_body_passes_scrub`, and `damage_that_imitates_an_erasure_is_reported`.

**Cost.** One lookup per erased body in a scrub. After a recovery that lost a redaction, `doctor` fails from the next scrub until it is repeated.
After a power loss within an erasure, that body counts as damaged until the node has replayed the redaction.
