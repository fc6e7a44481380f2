# `watch_records` skipped a record after a page without keys

**Found by** a model acting as tester, as a lead.

**How it showed.** The first page had only records with malformed bodies. A record that was written before the second page was never yielded.

**Cause.** Python and TypeScript followed the log from the first page that had a key. Records without keys come last, so a page of them has passed all keys. Rust counts them.

**Fix.** The watch starts from the first page with any record.

**Cost.** None.

**Test.** `records/watch_skips_key_after_keyless_page`.
