# A put after a listing replaced a write of the same credential

**Found by** a model, in the caveat "unless the record is absent or you wrote it last".

**Cause.** Jobs without a worker name share one actor, so "you" was any of them. One listed a prefix, another created a record there, and the first replaced it. Python and TypeScript remembered only the keys that a listing returned.

**Fix.** After a listing of its prefix, a write without an expected version succeeds only if the record is absent. The retry loop for parallel puts of one actor is deleted with the exception that it served.

**Cost.** A script without a worker name that lists, and then writes one key twice, needs `--expect any`, as it already did for each key that the listing showed.

**Test.** `records/listing_allows_overwrite_of_own_credential`.
