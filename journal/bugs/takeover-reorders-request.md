# A request committed out of order during a takeover

- **Found by:** a tester, a model, whose checker compared each request's order with the log under load.
- **How it showed:** `[put k, put k, redaction of the first put, put k]` reached a realm's new station just before its import. The last two events committed first, all four got receipts, and `k` kept the second value. 0.2.0 passes the case.
- **Cause:** [The fix of request order](request-order.md) gives such a redaction and its successors a second proposal, which was withheld only after a retryable verdict. `unknown_realm`, `wrong_station` and `retired_key_epoch` are not retryable codes, but their events are sent again. The import was applied between the two proposals.
- **Fix:** `withhold_successors` answers the events of the second proposal with the verdict of the earlier entry of their request and realm, after the same search of the log. They are sent again together.
- **Test:** `tests/cases/writes/takeover_reorders_request.py`.
