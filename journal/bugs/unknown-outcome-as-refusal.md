# A client reported an undecided write as refused, or as a success

**Found by** models acting as testers: `writes/unknown_reported_as_conflict`, `writes/invite_hides_unknown` and `records/claim_lost_but_commits`.

**How it showed.** A write's first request was delayed, and its retry was refused. `record put` and the MCP tool reported `version_conflict`, `invite` reported
"already a member" with status 0, and Rust's `claim_record` returned `None`. The delayed request then committed.

**Cause.** `ClientError::code()` of an unknown outcome was the code of the last refusal, so every caller that matched a code took it for a verdict.

**Fix.** The code of an unknown outcome is `unknown_outcome`, as in Python and TypeScript. It is not retryable, and it survives `to_rejection`, from which the
command line takes its status. No caller can match it by accident. Calls that make several writes report an unknown outcome before another error.

**Cost.** A Rust program that wants the last failure reads `reason`. `--json` prints `unknown_outcome` with status 7.

**Tests.** The first three cases of `sdk/behaviour/cases/outcomes.toml`.
