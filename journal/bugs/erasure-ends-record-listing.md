# An erasure ended a record listing

**Found by** a model acting as tester: `reads/closed_realm_listing`, `records/erasure_ends_record_listing`.

**How it showed.** Once the last record of a page was erased, the next page was empty in a closed realm, and `invalid_cursor` in an open one.

**Cause and fix.** `next` was the id of that record's put, whose body holds the key. Without it the put sorted behind all keys. A token now names the last record, whether it had a key, and the record after it. The node takes the key from the put, from the record's current value or from the successor, and otherwise answers `invalid_cursor`.

**Test.** Both cases, and the behaviour case "a listing continues after the erasure of a page's last key, or fails".

**Cost.** `next` has a new format of the same size. Nodes accept the old one, and issue it after a record with a key until all of them are upgraded. [result-spans-commits.md](result-spans-commits.md) covers a record that is created between the two keys.
