# A redaction in a closed realm raised a definite error and took effect

**Found by** a model that read the documents; a model acting as tester showed it with `deletion/refused_redaction_takes_effect`.

**Cause.** A closed realm takes no commit, so the station stores the redaction beside the log and answers `realm_closed`. Only the command line knew that.

**Fix.** No SDK reports that answer as a refusal. `redact_message` waits until the body reads as `redacted` and returns no commit. A raw action, or a wait that
fails, has an unknown outcome.

**Cost.** `redact_message` returns an optional commit, which changes its type in Rust and TypeScript.

**Unchanged.** Over HTTP the outcome is still `refused` with `realm_closed`, and `docs/api.md` gives its meaning. Released Rust clients and nodes cannot decode a new outcome or
code, and would fail the whole batch that holds it.

**Test.** "a redaction in a closed realm succeeds without a commit" in `sdk/behaviour/cases/outcomes.toml`.
