# Open: a damaged body passes the scrub

**Found by** a model, by reading.

**How it shows.** With a stored body's first byte set to `0x48` and one bit of its content flipped, the scrub reports no error and the body reads `gone`.

**Cause.** That byte is the erasure marker, and a marked body with an invalid checksum looks like an interrupted erasure.

**Not fixed.** No fix was attempted. The scrub would have to compare each marked body with the ledger's redactions.

**Test.** `known/damaged_body_passes_scrub`, expected to fail.
