# A committed write was reported as unknown after a recovery and a transfer

**Found by** a model acting as tester: `writes/committed_write_reported_unknown`.

**How it showed.** An idle client got `unknown_outcome` with `invalid_cursor` for an event that was in the log.

**Cause.** To check the receipt's new station, the SDKs waited for its commit with a token of the generation that they knew, which the recovery had ended.

**Fix.** That failure makes a client read the generation, so it repeats the wait once with the new token. It costs one request.

**Test.** The case, which covers Python and TypeScript. Rust has the same change and no test of its own.
