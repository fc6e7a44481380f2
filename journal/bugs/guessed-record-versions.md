# Remembered record versions lost updates

**Found by** models acting as testers: `records/shared_client_loses_update`, `records/background_put_overwrites`, `records/evicted_version_overwrites`,
`records/polling_locks_out_worker`, `clients/full_home_overwrite` and `mcp/mcp_extends_other_servers_claim`.

**How it showed.** Twenty confirmed increments through one Python client left a counter at 4. A background job overwrote its shell's newer result.
A `put` overwrote after its read had been evicted, or had not fitted on the disk. A polling worker was locked out, and an MCP server extended another's claim.

**Cause.** A write did not say which read it followed. The CLI guessed from process ancestry, Python and TypeScript took the client's latest read or write,
and a missing entry meant "overwrite". One worker's two rounds and two workers' interleaved rounds are the same commands, so no such rule is both safe and live.

**Fix.** Only a worker name or an MCP server process has remembered versions. Any other read records only that the record was read, and a write of it then needs a version.
Eviction, an invalid file and a failed save keep that fact, the last in an empty file. A write first proves that it can rewrite the file. Python and TypeScript remember no version.

**Cost.** Scripts that read and then write need `REALMLOG_WORKER` or `--expect`, and programs need `expected` or `update_record`. In `shared_client_loses_update` every
put is now refused, so it confirms no increment; `workers::concurrent_shells_lose_no_increment` shows that named workers make progress. The files grow by 8 bytes per record ever read.

**Not fixable in the client.** Concurrent jobs that share one name or one MCP server declare themselves one worker. A read under another `REALMLOG_HOME` or SDK client leaves no trace.
`records/shared_worker_state_loses_update` shows both, and fails. The node gets the same requests from `get, get, put, put` by two jobs as by one worker, and from a put after a read elsewhere as from a plain overwrite. Both are documented uses in 6391ee76, so only requiring `--expect` for every existing record would end the loss.
The files are not synced, so a power loss can drop the latest reads, along with the workers that made them.

**Tests.** The cases, `user::workers`, `user::mcp::late_result_does_not_overwrite_another_with_the_same_credential` and `sdk/behaviour/cases/claims.toml`.
The tests that asserted the guess were replaced. Three case scripts now state a version in their set-up.

**Checked by another model,** against `docs/cli.md` of 6391ee76. Each half of the case equals a documented program that must succeed.

| Half | The same commands, files and requests come from | Which is documented as |
|---|---|---|
| One name | One worker that reads twice and writes twice. The case itself runs all four commands in turn, from one process | "Expect that name's latest read, claim or write" |
| Another home | A script that reads, ends, has its version files deleted, and later overwrites | "You can delete it while no script or MCP server runs", and `--expect any` as the default |

Counting reads against writes would refuse a worker's `get, put, put`, and still pass `get, get, put, put`. Recording reads at the node would make each read a replicated write, and refuse the second program. Those documents also exclude both uses: "A name is one sequential worker", and "a worker's commands must share that directory". Nothing was built.
