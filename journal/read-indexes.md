# Indexes for reading

## Problem

There was no way to get the newest events. A circle of 3 events in a realm of a million took 1.6 s, and one record prefix among a million records 25 s.
The target is a p99 of 10 ms at 3 million events and a million records, with no cost on the path that applies commits.

## Events

| Option | Result |
|---|---|
| Keys in the ledger's own index, written with each commit | Rejected without building it. It adds work to every delivery, also on nodes that nobody reads |
| One set of posting lists per realm, built on first use | Rejected. The first read waits for the whole log, and a realm that exceeds the memory bound needs a second code path |
| **Blocks of 4,096 events with a row each and tables of their circles and signers** | Chosen. The newest page needs one block, a request can stop after any block, and eviction affects only speed |

A search still visits each block's table, 732 of them at 3 million events. That term does not show in the figures below.

A row holds its chunk's location and not a position. Finding a position walks the chunks of its commit, up to 256 of them.

A page without filters scans the log first, because at a random position it would have to build a block first.

Each block also has a mask of actions per circle. Without it a rare action visited all 3 million rows: p99 17.7 ms.

## What a page may reveal

The first design ended a page where its time filter ended, so a reader could find the time of a hidden event by binary search. The second ended it at a block boundary
when time ran out, which still showed in which 4,096 events a time falls. Looking for the whole kind found two more: a scan counted the body of a hidden `circle.create`
toward its size, and a stream's progress could stop where a shared rendering of hidden bodies had reached 64 KiB.

| Option | Result |
|---|---|
| Never stop early | Rejected. A large realm exceeds the client's timeout, and one beyond the cache never finishes |
| An encrypted continuation token | Rejected. Cursors are `COMMIT.INDEX` and valid on every node |
| Start a time filter at the last readable event before it | Rejected. Finding that event can time out too |
| **A page ends at its last event or where it began, and the node remembers where an empty search stopped** | Chosen |

The search no longer returns a position at all, so the cursor cannot depend on one. The memory of stopped searches is needed because repeating a request would otherwise
advance only while every passed block stays cached. The fault check's rule `revealing_cursor` holds for every page. An unfiltered page whose scan finds mostly hidden events
now uses the index, since it may no longer advance by empty pages.

What remains is timing: the duration of a search, and so the number of empty pages, grows with the blocks that it has to build. The number and positions of hidden events,
and the time of the head, were always public.

## Records

The state has only hashed keys, so key order needs every record's body once. Reading them in the state's order is a random read each, which was the 25 s.
Sorting the versions first lets neighbours share a decoded chunk: 4.1 to 4.5 s for a million.

The index holds keys only, and each page looks them up in the state under one lock, so a page is exact as of its head. Keys of deleted records are removed when a listing meets them.
`next` is the event id of a put and not the key, which a hostile writer can make too long for a URL. It also parses as the hashed key that released clients expect.

While the index is incomplete a page is empty and repeats its token. A retryable error would have sent the SDKs to the next node, which would have started indexing too.

## Figures

`docs/performance.md` has the current ones. These are from `bench reads` on 8 AMD EPYC cores whose speed varied by a factor of two within the hour, so only alternating runs count.

| Change | Before | After |
|---|---|---|
| A second read barrier only if a commit or body has arrived, a table for hexadecimal digits, and a cheaper check in the benchmark: plain page p50; p99 in ms | 3.3, 3.4, 3.1; 5.5, 6.3, 6.1 | 2.9, 2.6, 2.7; 5.0, 4.7, 5.6 |
| Four threads build blocks: first search through 3 million events (not alternating) | 4.2 s | 1.4, 1.4, 1.2 s |
| Four threads read keys: first listing of a million records (not alternating) | 5.4 s | 2.6, 2.6, 2.5 s |

The three changes of the first row were not timed apart. In a profile, parsing hashes was 9% of the client's samples and the benchmark's check 11%, so part of that gain is a cheaper benchmark.
The rest of a page is spread over decoding, JSON on both sides and copies. Keys are still inserted by one thread. Only an index on disk would remove the first use.

Not measured: the effect of a running index build on commit latency, and realms whose commits hold one event each.
