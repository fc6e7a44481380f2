# A listing keeps the version of a deleted record

- **Found by:** a tester, a model.
- **How it shows:** A worker lists a record, and another deletes it. The first worker's `put` then fails with `version_conflict` however often it lists again. `get` clears the version. Nothing is lost.
- **Cause:** `observe_records` updates only the listed keys. The MCP server's `list` shares it.
- **Fix:** A worker keeps the head of its last complete listing of each prefix. Before a write, the node shows whether the record is absent and has had no write since that head. The listing then omitted it, and the write expects absence. A later read of an older state, from a lagging node or an old event, voids the circle's listings, because the write could follow that read.
- **Cost:** After a complete listing, a write of a record that was read costs one more read. A listing in pages clears nothing.
- **Rejected:**
  - Clearing the omitted keys at the listing. The version files hold hashes of keys, so they cannot be searched by prefix.
  - Storing the head of the latest complete listing, and expecting absence at the write. An entry does not say whether that listing showed the key, so the write would also undo a deletion that followed the listing. Each entry would need the position of its read, which changes the format of the files.
- **Test:** `tests/cases/records/listing_keeps_deleted_version.py`. `listing_does_not_undo_deletion.py` has the writes that must still fail.
