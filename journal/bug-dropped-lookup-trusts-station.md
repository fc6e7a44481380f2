# A lookup in dropped history trusted the station

**Found by** a model that read the documents. A source that omitted a commit from its answer made a mirror show a message without its edit, or answer `not_found` for an event.

**Cause.** A mirror dropped its index entries with the commits, and could verify only the commits that the station named.

**Fix for edits.** A chunk with an edit or a redaction leaves a stub with its commit number for ever, and so keeps its index entries. A lookup adds those commits to the station's.
A zero event id marks the stub, so the format is unchanged. History that 0.2.0 dropped has no such stubs. The test is `source_cannot_omit_a_dropped_edit`.
It costs a calculated 175 to 370 bytes per edit that a mirror never frees: 7 to 11 bytes per event if 4% are edits.

**Fix for events.** Before a client gets `not_found`, the node fetches the realm's dropped blocks, which it verifies, and keeps 4 bytes of each event id in memory. Later lookups fetch only what was dropped since.
A hidden event takes the same path, so that a failure does not tell it from an absent one. Verdicts and redactions do not use the index.
The tests are `source_cannot_deny_a_dropped_event`, `denials_fetch_dropped_history_once` and `every_read_crosses_the_boundary_or_fails_with_a_retryable_error`.

**Cost.** After each start, the first unknown id downloads the realm's dropped history, while clients retry on `storage_unavailable`. The index takes up to 64 MiB.
A realm with more dropped events than that holds, at most 16.7 million, gets `storage_unavailable` instead of `not_found` for good. A redaction of a post that the caller cannot read there first waits for `retry_timeout`. Lookups of readable events that an honest station names cost nothing more.

**Not chosen.** A stub for every chunk keeps up to a quarter of the history's size. Filters on disk change the format, and history that 0.2.0 dropped has none.
A denial that is cheap to verify needs an authenticated set of event ids in the state digest, which is a new `rules_version`.
