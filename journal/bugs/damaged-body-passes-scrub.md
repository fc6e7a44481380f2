# A damaged body passed the scrub

**Found by** a model, by reading.

**How it showed.** With a stored body's first byte set to `0x48` and one bit of its content flipped, the scrub reported no error and the body read `gone`.

**Cause.** That byte is the erasure marker, and any marked body with an invalid checksum counted as an interrupted erasure.

**Fix.** A disk writes whole sectors, so an interrupted erasure leaves all of the body's bytes in some sector zero. Without such a sector, reads and the scrub report damage.

A marked body with a zero checksum or such a sector had [a bug of its own](zeroed-body-passes-scrub.md).

**Cost.** None.

**Tests.** `damage/damaged_body_passes_scrub`, and `marked_body_with_an_invalid_checksum_is_erased_only_if_a_sector_is_zero`.
