# One result showed records of different commits

**Found by** models acting as testers, except the second row, which they suspected from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A complete listing omitted a record | `record-changes` gave a put whose value had since been replaced and erased, and so had no key | The node extends the range to its head and says so. It includes the first extension in the same page, which also serves older clients | `records/listing_changes_omit_erased_record` |
| A page with `limit` or `after` showed half a transaction | Clients joined the node's pages, and applied the changes only to complete listings | A first page gets the changes through its last key. A later page ends before the first page of the node that follows a change, since its token hides where it starts | `records/limited_listing_shows_part_of_transaction` |
| MCP `list` gave a total of 4,020 for 4,000 | It joined requests of 16 records | A result is one page of the node | `mcp/mcp_list_shows_part_of_transaction` |
| A function without writes saw an item under neither of two keys | Its reads were repeated one by one, and "absent" equals "absent" | The absent keys must also have no change since the station's head, which was read first | `records/read_only_run_sees_impossible_state` |
| The page after an erased key omitted a new record | The listing continued at the key that had followed it | The token has the page's commit. The node continues only if the record before that key is unchanged since, and otherwise answers `invalid_cursor` | `records/listing_after_erased_key_omits_record` |

`sdk/behaviour/cases/listings.toml` holds all three SDKs to these rules.

**Rejected.** Restarting a listing after an erased change: a large one would never end under steady erasures. Answering `invalid_cursor` for every erased key: a sweep that erases each page before it reads the next would fail.

**Cost.** In a realm with transactions, a page of more than 1,024 records or 2 MiB takes one more request if the realm has committed meanwhile, and can be longer or shorter than `limit`. So does a function without writes that has read an absent record. MCP `list` fetches up to 2 MiB for one result. While a station is upgraded, a token whose key is erased gives `invalid_cursor` at a node of the other release.
