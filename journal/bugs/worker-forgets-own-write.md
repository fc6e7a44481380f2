# A worker forgot its conditional write of an unread record

**Found by** a model acting as tester: `records/worker_forgets_own_write`.

**How it showed.** Worker A ran `put --expect absent`, worker B updated the record, and A's next `put` erased that update. An MCP server did the same.

**Cause.** A write was remembered only if the worker had read or claimed the record.

**Fix.** A write with a condition is remembered too. It does not count as a read for commands without a worker name. A worker that only overwrites a record keeps overwriting it, as documented.

**Cost.** One more byte in each entry of the version files, whose format is unreleased.

**Tests.** The case, `workers::worker_remembers_a_conditional_write_of_an_unread_record` and `mcp::put_expects_the_version_of_the_servers_conditional_put`.
