# Indexes that many requests build at once

**Problem.** Requests build the indexes of queues and listings in steps of 250 ms, and a cache evicted the least recently used one. Once the
unfinished indexes exceeded its bound, each request began again: with 32 queues among 400,000 records, no worker had a task after 120 s.

## Decisions

| Question | Chosen | Rejected without building it |
|---|---|---|
| Where progress lives | On the node. An index that was used within 30 s shrinks to a share and keeps its position | A position in `next`: released clients ignore it, and released nodes refuse an unknown parameter |
| Many prefixes | One list of puts per circle, with front-coded keys that are cut 16 bytes after the shared part. A queue owns a position and the tasks before it | Only a position per queue: each reads every body. The listings' index: it reads every body before the first claim |
| Excluded tasks | After 256 of them, the worker's person gets a queue that drops them. A version's policies never change | A queue per worker from the start: workers would collide. Grouping by policy: 176 bytes per excluded task |
| More held tasks than fit | Drop those that become free last, and scan again when the first is due. A `task.*` action on a dropped one reads its key | Refusing other queues |
| Listings of a large circle | Several ranges of keys, filled by one cyclic scan | Ranges bounded by their prefix: listing many prefixes in turn would scan once for each |
| A worker's deadline | It returns nothing at `timeout` if it has seen the queue empty. Otherwise it fails at the later of `timeout` and the retry timeout | Returning nothing while the node searches: a wrong answer. Failing at `timeout`: its default is 0 |

## Measurements

One run each, on a shared 32-core machine with a load average of 20 to 120. Read threads have a low priority, so these are upper bounds.
The larger runs had 4 GiB of `RLIMIT_DATA`. A realm holds 4.2 million records, and one organization protects 1 million, which limits the tenfold sizes.

| Scenario | Before | After |
|---|---|---|
| 32 queues behind 400,000 records | None after 120 s | 3 s |
| 320 queues behind 4 million | Not run | 27 and 28 s, and up to 39 MiB more. In a third run, at load 119, the calls timed out at 30 s and the next ones succeeded within 5 s |
| A free task behind 400,000 excluded ones | None after 90 s | 5.3 s |
| Behind 1 million, beside 32 other queues | Not run | 9.9 s, and 17 MiB more. The next claim took under 0.1 s |
| Behind 1 million held tasks, beside 32 other queues | Not run | 10.7 s, and 113 MiB more. A task that was released then, also a dropped one, was claimed within 0.1 s |
| Two listings among 2 million records | Over 8 times one listing | 6.0 and 5.8 s, against 6.0 and 5.7 s alone |

## What failed

- **A scan per range.** Ranges no longer evicted each other, but 20 listings among 4 million records read every body 20 times. 18 of them timed out.
- **One scan, with listings waiting for any range that might cover them.** An incomplete range seems to cover all later keys, so listings can learn one after
  another that they need their own. 17 of 20 finished, and 3 timed out. A listing now opens its own range at once if the circle has several. That gain is not measured.
- **Timing listings through the CLI.** `record list` of 20,000 records takes 10 s where HTTP takes 1 s, and four processes of one credential take 40 s, also before
  this change. The probable cause is its file of seen versions. So the times of the listings above are mostly the client's, and the last run of 20 exceeded its limit
  of 200 s. Twenty listings among 4 million records remain to be measured over HTTP.

**Still slow.** The first use reads every older body, and requests that wait for it occupy the four read threads. Only an index on disk would remove that.
