# Python and TypeScript refused valid signatures

**Found by** a model that read the documents, where it was a stated limit.

**How it showed.** A station that crafts a signature which is valid only under ZIP 215 gets its commit accepted by every node, while the write stays unknown in these SDKs.
libsodium refuses five of the six valid cases of `vectors/signatures.json`.

**Cause.** libsodium and OpenSSL check the equation without the cofactor, and need a canonical `R`.

**Fix.** A signature that they refuse is checked by the cofactored equation. Python does that with integers, and TypeScript with `@noble/curves`.

**Cost.** One more dependency in TypeScript. Honest signatures take the same path as before.

**Tests.** `test_signatures_follow_zip_215` in Python and "signatures follow ZIP 215" in TypeScript.
