# A stale write overwrites another's update

**Found by** model testers of 6391ee76.

| How it showed | Cause | Fix |
|---|---|---|
| After a workload's routine `login`, a stale put succeeded, a key committed twice and a claim was lost | Each login made a new agent, and versions, keys and holds belong to the agent | The login names the identity nonce of the credential that it replaces, and gets that agent again |
| A write after `claim_next` overwrote a newer task, and a put after one's own completion conflicted | Task actions recorded no versions | Claims, releases, completions, retries and dead lists record them |
| "Claim, or else create" overwrote a record | An unnamed command's failed claim was not stored, since as a read it failed later claims | It has an entry of its own, which only writes consult |
| A remote `put` overwrote what only a cancelled `wait` had shown | rmcp drops notifications without sessions | The access server applies them. One can reach another instance, so a remote `wait` never counts as a read |
| TypeScript ignored `expect` | No check of field names | Unknown fields of operations and write options are errors |

**Which agent.** Deriving the id from rule and subject would make all pods one holder, and one revocation would ban the subject for good.
Accepting any nonce would let a workload act as another subject's agent. So half of the nonce is a MAC of the other half, the person and the subject.

**Completed tasks.** Counting them as reads would push a long-running SDK worker past 262,144 reads, after which every write needs a version.
They have a list of their own that forgets the oldest.

**Tests:** `records/workload_login_*`, `records/repeated_login_keeps_agent`, `records/write_after_task_claim_overwrites`,
`records/worker_forgets_own_completion`, `records/put_after_unnamed_failed_claim_loses_update`, `mcp/mcp_write_after_task_claim_overwrites`,
`mcp/remote_cancellation_loses_update`, `clients/typescript_ignores_expect_field`, and `tasks.toml` in `sdk/behaviour`.

**Cost:** a task command or a failed claim writes one version file. The first login after the upgrade still gets a new agent.

**Open:** jobs that share a worker name, a read under another `REALMLOG_HOME` (both in `records/shared_worker_state_loses_update`), and version files that a power loss discards (`records/power_loss_discards_read_version`).
