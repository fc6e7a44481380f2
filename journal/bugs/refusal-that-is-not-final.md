# A write that was reported as refused commits

**Found by** model testers of 6391ee76, with proxies that lose and delay requests.

| How it showed | Cause | Fix |
|---|---|---|
| One `run_transaction` paid twice, a refused put committed, and a valid claim was reported as lost | An overtaken event got `version_conflict`, which is permanent for an exact version. The SDKs divide a batch anew for each attempt, so a delayed copy could lack the successor | The code `overtaken`. Unordered writes are sent again without their successors, and get their real verdict |
| A committed post was `malformed` during an upgrade | The error of a whole request counted as each event's verdict | It never covers an earlier copy. Plain events are sent again without the transaction |
| The repetition after `unknown_outcome` got `record_held`, and the first call then committed | The repetition is another event, and a refusal leaves the key free | A client keeps its unknown keyed transactions. A repetition that commits nothing submits them again, and stays unknown unless each is expired or permanently refused |
| A repetition after a read got `invalid_request` | The default version was chosen before the key was looked up | The key is looked up after that error too |
| A label, display name or acceptance took effect after `unreachable` | They used the retry loop of reads | `unknown_outcome` once a request may have been processed |
| A `refused` redaction erased a body in a closed realm | The outcome described only the commit | A node answers `unknown` once, and refuses the repetition, which has no further effect. With `unknown` every time, the released `record erase` repeated its first request and left the other values readable (`upgrade/released_erasure_leaves_values`). A node remembers up to 131,072 such ids |

`ErrorCode::get_permanence` is the one table, and `vectors/refusals.json` holds the other SDKs to it.

Commands and local MCP servers keep their unknown transactions in the home directory, without content, which the repetition supplies.

**The code's form.** No released node decodes a new code, so nodes still exchange `version_conflict` with a fixed message, and the
client's node translates it. That also covers a station that is not upgraded. The number is 207, in the retryable range: released
Python and TypeScript clients then send the event again, which is right. The released Rust client cannot decode it and reports an
unknown outcome. Status `unknown` was rejected, since a program that follows api.md would repeat the whole request forever.

**Tests:** the cases of `writes/split_retry_*`, `writes/refused_repetition_commits_later`, `writes/command_repetition_stays_unknown`, `writes/repetition_after_read_is_refused`,
`records/repeated_batch_reports_lost_claim`, `upgrade/released_node_refuses_committed_post`, `clients/name_change_hides_unknown_outcome`
and `deletion/refused_http_redaction_takes_effect`; `outcomes.toml` and `transactions.toml` in `sdk/behaviour`.

**Cost:** one more pass over a response's outcomes. A client keeps up to 64 MiB of unknown transactions.

**Not covered:** what [fences](other-client-refused-before-commit.md) leave of a repetition by another client, a copy that a proxy makes without the client's knowledge, and `idempotency_conflict` in the last minutes of a key's 24 hours.
