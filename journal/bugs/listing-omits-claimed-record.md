# A worker's listing omitted the record that it had claimed

**Found by** a model reviewing 5e2fff9: `records/listing_omits_claimed_record`.

**How it showed.** A mirror lacked a new record and its claim. `record list` showed no record, and the worker's `put` erased the value.

**Cause.** A listing waited only for the claims of the keys that it returned.

**Fix.** A named worker also keeps its latest claim in each circle, and a listing first waits for it.

**Cost.** One entry per worker and circle, which is evicted like a read, and one request per listing.

**Test.** The case.
