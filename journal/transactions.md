# Transactions and idempotency keys

**Problem.** A payment is two writes. With single writes, crashes of workers took a ledger of 10,000 to 9,760, and a client that
restarted after `unknown_outcome` could only guess. The station must not be able to break either guarantee unnoticed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Format | One event per operation, with a link to the group behind the tag `0x80` | One event for all: a body belongs to one circle, and erasure, indexes and access work per event. New actions for each operation: every `match` on puts and posts doubles |
| Entering version 2 | A realm's first transaction raises it, once all members support it | Version 2 for new realms: a member of 0.3.0 could join none. An owner's `realm.upgrade`: each agent's first transaction fails |
| Knowing a peer's support | The announcement for successions, which ships in the same release | A second announcement with the same meaning |
| Secret of keys and fingerprints | One per actor, derived by its organization | The circle's secret: one key in two circles would not conflict, and an agent that may only post lacks it |
| Answer to a repetition | A refusal. The client's own node then finds the first transaction in its verified mirror, and resubmits the headers for receipts | A new `Outcome`: 0.3.0 cannot decode it, and the client would have to believe the station about which events are the first |
| Checks in pages | Hidden unless `action=read` | Shown: the Rust client of 0.3.0 fails on an unknown action, which ends its subscription |
| Listings of several pages | The client applies the changes between the first and the last head | A snapshot per listing on the node: memory per reader, and no failover between nodes |

## Measurements

`bench transactions` on the shared host at a load of 90, so only the ratios count:

| | Event rate against single writes |
|---|---|
| Three operations | 1.03 (6,200 transactions/s) |
| With an idempotency key | 0.93 |

At that load one Python process committed 5,500 events/s in transactions and 4,800 singly, and TypeScript 2,100 to 2,800 either way.
A function that reads two records took 19 ms in both, and the command 38 ms against 25 ms for `post`.
Functions that contend reach only 120/s with 24 workers on 64 accounts, since each conflict costs a backoff, a head and two proven reads.

## Wrong guesses

- "The reducer checks the key before the preconditions, so a repetition is always `duplicate_transaction`." The station refuses earlier, for
  quotas and for the order of a request, and the SDKs turn a refusal after a lost response into `unknown_outcome`. They now look the key up after any refusal.
- The Rust test of long listings passed while those of Python failed: its session adds `min_commit` to every read, and the new route refused it.
- The simulation first committed 13 to 23 transactions per run, because its lying member announced no support and so blocked the shared realms.
