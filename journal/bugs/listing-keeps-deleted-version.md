# A listing keeps the version of a deleted record

- **Found by:** a tester, a model.
- **How it shows:** A worker lists a record, and another deletes it. The first worker's `put` then fails with `version_conflict` however often it lists again. `get` clears the version. Nothing is lost.
- **Cause:** `observe_records` updates only the listed keys. The MCP server's `list` shares it.
- **Open.** Two designs were considered, and neither was built:
  - Clearing the omitted keys at the listing. The version files hold hashes of keys, so they cannot be searched by prefix.
  - Storing the head of the latest complete listing, and expecting absence at the write. An entry does not say whether that listing showed the key, so the write would also undo a deletion that followed the listing. Each entry would need the position of its read, which changes the format of the files.
- **Test:** `tests/cases/records/listing_keeps_deleted_version.py`, expected to fail.
