# What clients may hold

## Problem

Unread responses, stalled uploads and a follower's forwarded requests each had a limit per connection and none per node, so enough clients took gigabytes.
Idle connections could use every descriptor and lock operators out. Long lists ran on the thread that serves Raft, and caused elections.

## Options

| Option | Outcome |
|---|---|
| Lower limits per connection | Rejected: the sum is still unbounded, and large bodies are legitimate |
| Refuse new requests when a node's budget is used | Not enough alone: stalled clients would keep the budget and starve the others |
| One budget, and close the connections that have held a part of it for longest | Built. A client that makes progress holds its part for milliseconds |

Bodies under 16 KiB are not counted, so a revocation needs no part of the budget.

## A wrong guess

A response's share is released when its buffer is dropped. With HTTP/1.1, hyper copied each body into its own buffer and dropped the original, so the budget
saw nothing: 600 stalled clients took 1,047 MiB. With vectored writes hyper keeps the original, and the same test takes 388 MiB.

## Responses that waited to be charged

A page was encoded on the threads for reads, and charged only when its connection's task ran again. While 1,000 new subscriptions kept the main runtime busy, pages accumulated outside the budget:
seven runs of `bench isolation unread-responses` took 912 to 1,803 MiB. With the charge on the reading thread, four runs took 526 to 586 MiB.

Writes still stall for over a second in that case, and one run had elections. From reading the code, subscriptions that catch up render their 1 MiB messages on the runtime that also serves Raft.
