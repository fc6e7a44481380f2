# `events` and `record list` kept the whole listing in memory

**Cause.** Both joined all pages, and then built the table and the JSON text: 2.3 GiB for a million events.

**Fix.** Both print page by page. The JSON is still one object on one line. A table's columns can widen at a later page.
`events` prints each page as it arrives, so a later failure leaves a prefix of the listing and a nonzero exit status.
`record list` cannot: a transaction or the worker's own claim can invalidate an earlier page. It keeps the pages in an unnamed temporary file beyond 16 MiB, and merges the changes while it prints.

**Checked and unchanged.** `tail` and `audit events` stream already. The other listings are single responses that a node bounds.

**Test.** `clients/listings_buffer_all_pages`.
