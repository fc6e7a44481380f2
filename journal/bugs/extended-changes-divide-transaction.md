# A client of 0.3.0 got part of a transaction from `record-changes`

**Found by** a model that read the route after a history check had reported changes beyond `through`. The test is `records/extended_changes_divide_transaction`.

**Cause.** A range with a replaced and erased value is extended to the head, and a page held as much of that extension as fitted. A client that ignores `is_extended` repeats its own `through`, so it got no further page, and stopped within a transaction.

**Fix.** A page holds the extension only if that is complete and has no such value itself. Otherwise it ends with the requested range, and a client that knows the field fetches the rest. A query parameter was rejected, because released nodes refuse unknown ones.

**Cost.** One more request in that case. An older client then gets the answer of 0.3.0, which can lack the erased record.
