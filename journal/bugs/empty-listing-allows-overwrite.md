# A put replaced a record whose absence a listing had shown

**Found by** a model acting as tester.

**Symptom.** A worker listed `task-`, saw no `task-1`, and put it. The put replaced the value that another person had created meanwhile, in the CLI and in MCP.

**Cause.** A listing stored only the keys that it returned, so the put expected any version.

**Fix.** A listing also stores its prefix and head. A write of an unread key under a listed prefix reads the record at the station's head, and fails if its version follows the first such listing. Without a worker name the head is unknown, so the write fails unless the record is absent.

**Cost.** Such a write makes two to four more requests and is conditional, so two concurrent ones can conflict. It also fails for a record beyond the listed page that was written since. `--expect any` overwrites.

**Test.** `records/empty_listing_allows_overwrite`, `records/listing_omission_counts_as_read`.
