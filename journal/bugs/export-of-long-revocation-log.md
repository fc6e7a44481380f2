# An export fails if a page first names a very long revocation log (open)

**Found by** a model, in the documents' caveats. It was not run at full size.

**Cause.** A page carries all its missing evidence, at 105 bytes per revocation, and a client accepts 256 MiB of base64. That is about 1.9 million revocations.

**Status.** No fix was tried. The client would need a request for one segment of a revocation log.

**Test.** `exports::page_size_does_not_grow_with_a_revocation_log` in `realmlog-audit`, expected to fail.
