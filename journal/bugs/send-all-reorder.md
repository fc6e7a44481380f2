# One lost response reversed a batch of the Rust SDK

**Found by** a model acting as tester: `writes/send_all_reorder`.

**How it showed.** `send_all([delete k, put k])` returned two receipts, the deletion's after the put's, and the record was gone.

**Cause.** The failure shrank the send window, and the retry was cut to the new size. The station refuses an overtaken event only if the request holds its successor.

**Fix.** An ordered call never splits a request that it repeats, and keeps the committed successors in it. The same mistake had two more forms:

- A delayed copy of one request could commit behind the next. While an event's outcome is unknown and no successor in its request has committed, the rest of its realm is not sent.
- A draft that was signed again followed the later ones. That now happens only if no later draft of its circle can have committed.

**Cost.** After such a fault the remaining events of the call fail with the retryable `timeout`.

**Test.** `user::tampering::lost_response_does_not_reorder_a_batch`, and the case above.
