# A transaction does something else than was asked

**Found by** model testers of 6391ee76.

| How it showed | Cause | Fix |
|---|---|---|
| A remote `record.check` of a deleted approval passed | "Not seen at this instance" became "absent" | There a check needs `expect`, unless the instance has shown a version |
| A remote agent did not read its own write | `min_commit` is per instance | Remote reads wait for the station's head |
| `run_transaction` dropped a deletion before a put, and a put before a deletion | One buffered write per key | It keeps those that have an effect |
| `run_transaction` raised `not_author` after a race, and the example's payer exited | The station stops at the first failure, and checks policies before versions | After any failed precondition the function runs again unless its reads are current. The payer checks first |
| A second put of a listed key conflicted with the first | Each got the default "absent" | After an earlier write the default is "any" |
| MCP `transact` stored `{"text":"hello"}` as `hello` | Only top-level arguments were converted | Operations are converted from their exact text |
| After a recovery from the set-up's backup, a key committed twice and an offboarded address got a code | Their secret derived from the first control event | A new organization derives it from the archive's secret. Existing ones keep theirs |

**Tests:** `mcp/remote_check_accepts_deleted_record`, `mcp/remote_read_misses_own_write`, `mcp/mcp_transact_changes_json_value`,
`records/run_transaction_drops_deletion`, `records/outdated_run_raises_refusal`, `records/example_payer_exits_after_race`,
`writes/sdk_transaction_conflicts_with_itself`, `recovery_archive/early_backup_changes_idempotency_secret`, and `transactions.toml`.
`sdk/behaviour/test_random_writes.py` checks all five clients against one model. On a build without the files of unresolved
transactions, it found a command's repetition that reported `version_conflict` and then committed.

**Cost:** a remote read takes one more request, and a round trip to a partner's station. It fails while that station is unreachable.

**Open:** the pre-grant backup of an organization that an earlier release has set up holds nothing from which its secret derives (`upgrade/first_backup_of_0_3_0_frees_idempotency_keys`).
