# A station cannot load a state of held records that it has let grow

**Found by** a model that read the [limits for holds](station-without-memory-refuses-draining.md).

**Symptom.** A node with 2 GiB committed 4 million records with holds. After its restart, a post and a redaction failed with `storage_unavailable`: the state "needs about 1611 MiB".

**Cause.** Growth is limited by `estimate_heap_bytes`, and a load by `estimate_loaded_bytes`, which is 7/3 of the encoding. A hold adds about 104 bytes to both the heap and the encoding, so the second estimate is about 1.5 times the first, and exceeds 12/16 of the limit.
By reading, an idle realm's unloading has the same effect, deletions fail too, and limits of about 1 to 2.2 GiB are affected.

**Fix.** If the estimate from the encoding exceeds half of the limit, the saved state is scanned, and its items are counted as for growth. That covers tasks and idempotency keys too.
A size that is saved with the checkpoint would not help a state that is already stored, and would change the format.

**Cost.** Such a state is read twice for its first load.

**Test.** `overload/held_records_lock_out_realm`, a slow case.
