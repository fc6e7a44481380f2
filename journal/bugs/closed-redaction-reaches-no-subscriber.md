# A redaction in a closed realm reached no subscriber

**Cause.** Streams read only the log, and a closed realm keeps its redactions in a list beside it.

| Option | Assessment |
|---|---|
| A new message type | Programs of 0.3.0 ignore it and keep the text. The MCP tool `wait` and `--cursor-file` would need a second position |
| Events with the head's cursor, sent again at each start | A loop of `wait` or `tail --count 1` never advances |
| Cursors of a commit after the head | The SDKs pass a cursor's commit as `min_commit`, which no node reaches |
| **Events with the head's commit number and an index above 4095** | Every client treats them as events and resumes from them unchanged |

Only the last was built. A count alone is no safe cursor: after a recovery, two nodes can hold different lists, and a reader would skip an erasure.
So the index is `count × 4096 + checksum`, with 12 bits of the XOR of the passed message ids. A mismatch repeats the list, since an erasure is idempotent.
The ledger already has the XOR of the whole list, so a reader who is current causes no read.

No commit wakes the hub, so it compares the counts of the closed realms that have subscribers every 250 ms. Open realms pay one atomic load per release.

A closed realm can erase a current value, so `watch_records` reads the put that such a redaction names, and compares the message ids: a closed realm also stores redactions that name the wrong author.

**A longer checksum.** With 12 bits, a cursor of a different list passed once in 4,096 times (`deletion/similar_list_hides_closed_redaction`). The index now spends 24 bits on the checksum through the 64th redaction, 20 through the 1,088th, and then 12.
A cursor of the other release matches nothing, which repeats the list. The highest count has fallen from 1,048,575 to 525,375.

**Limit.** Released clients parse a 32-bit index, and a closed realm can commit no generation. There are more lists than indexes, and a recovered station does not know the lost ones, so some cursor always matches two lists: now once in 17 million recoveries that change a short list. Only repeating the list at each start avoids that, with which `wait` never advances.
A model that checked this argument accepts it for released clients only. A later client could send a full digest of its list beside the cursor, which is a costly fix in every SDK and stored cursor.

**Tests.** `deletion/closed_redaction_reaches_no_subscriber`, `deletion/closed_redaction_resumes_in_every_interface` and `deletion/closed_redaction_reaches_record_watchers`.
