# An empty variable gave a worker its person's rights

**Found by** a model acting as tester: `clients/empty_variable_selects_person`.

**How it showed.** With `REALMLOG_CREDENTIAL=""` or `REALMLOG_CONTEXT=""`, Python and TypeScript acted as the current context's person.

**Cause.** `or` and `||` treat an empty string as absent.

**Fix.** An empty variable or argument of `connect` is `invalid_request`, as on the command line. An empty `REALMLOG_HOME` selected the person's home in the same way, and is now an error in all clients.

**Tests.** `sdk/python/tests/test_contexts.py`, "invalid configuration and ambiguous names are errors" in TypeScript, and the case. The behaviour cases do not use `connect`.
