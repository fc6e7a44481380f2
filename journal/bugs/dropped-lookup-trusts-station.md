# A lookup in dropped history trusted the station

**Found by** a model that read the documents. A source that omitted a commit from its answer made a mirror show a message without its edit.

**Cause.** A mirror dropped its index entries with the commits, and could verify only the commits that the station named.

**Fix.** A chunk with an edit or a redaction leaves a stub with its commit number for ever, and so keeps its index entries. A lookup adds those commits to the station's.
A zero event id marks the stub, so the format is unchanged. History that 0.2.0 dropped has no such stubs. The test is `source_cannot_omit_a_dropped_edit`.

**Cost.** A calculated 175 to 370 bytes per edit that a mirror never frees: 7 to 11 bytes per event if 4% are edits.

**Limit.** A station can still deny an event. The member then answers `unverified_absence` instead of `not_found`: `source_cannot_deny_a_dropped_event`.
The same stub for every chunk keeps up to a quarter of the history's size. Filters per block must all be read for each unknown id.
A denial that is cheap to verify needs an authenticated set of event ids in the state digest, which is a new `rules_version`.

**Tried and undone.** 20a3cf84 fetched a realm's dropped blocks once after a denial, and kept 4 bytes of each event id in memory. It passed that test, and an independent model found it worse than the bug, because it needs no dishonest party:
one mistyped id downloaded every body of the realm and still got 503 after 40 s at 1 MB/s, concurrent lookups took all fetch slots from other realms, and above 16 million dropped events no id was ever `not_found`.
`reads/unknown_posts_block_dropped_reads` keeps the second.

That review also found that an outage told a hidden event from an absent one. [refusals-of-a-mirror.md](../refusals-of-a-mirror.md) has the fix.
