# A committed grant or revocation was reported as a definite failure

**Found by** a model acting as tester: `writes/control_write_status`.

**How it showed.** With the responses lost, `grant issue` and `grant revoke` exited with 6, "try again", and had committed.

**Cause.** The Rust SDK passed on the transport error. Python and TypeScript judged by the last attempt alone, so an error of the whole request after a lost
response was definite too.

**Fix.** Each SDK remembers whether any attempt may have been processed. Only the station's verdict on the event ends that doubt. `overloaded` counts as processed,
because a node stores the grant's name after the commit. Rust reports `ClientError::UnknownControl`.

**Cost.** `ClientError` has one more variant. Python and TypeScript now report a request that reached no node as `unreachable`.

**Test.** "a revocation whose response is lost has an unknown outcome, whatever error follows" in `sdk/behaviour/cases/outcomes.toml`.
