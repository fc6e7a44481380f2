# A listing after an eviction allowed an overwrite

- **Found by:** a model, by reading.
- **How it showed:** A named worker listed a circle, 1,030 other names evicted its entry, and another worker created a record. The first listed again with `--limit 1`, and its put replaced that record. A named MCP server did the same without a second listing, if an earlier process of that name had listed first.
- **Cause:** A listing without an entry counted as the worker's first. A named server fell back on the head of its own first listing. By reading, a server without a name also forgot its listings after 262,144 entries.
- **Fix:** A listing whose predecessor was evicted, or may have been in a damaged file, stores an unknown head. A named server does not replace an unknown head with its own, and a server keeps the entries of its listings.
- **Cost:** Such a worker must read an existing record under that prefix before it writes it.
- **Test:** `tests/cases/records/evicted_listing_allows_overwrite.py`, and `listing_does_not_replace_the_head_that_a_damaged_file_has_lost`. The limit of 262,144 entries has no test.
