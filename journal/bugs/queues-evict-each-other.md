# With many queues or listings in a large circle, no request ever finished

**Found by** models that tested the limits. The tests are `overload/many_queues_never_yield_task`, `overload/excluded_tasks_hide_free_task` and `overload/concurrent_listings_rebuild_index`, and the SDK case "a worker and a listing end after the retry timeout while the node keeps indexing".

**Cause.** Each prefix copied all of its circle's puts, and a cache evicted unfinished indexes. A task whose policy excludes a worker was checked again by each request. A circle had one range of keys, which a listing of another range replaced. The clients repeated empty pages without a deadline.

**Fix.** See [shared-index-scans.md](../shared-index-scans.md).

**Cost.** A first claim or listing that needs longer than the retry timeout now fails with `timeout`, and the next call continues it.
