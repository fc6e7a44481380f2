# Dropping a mirror's history

## Problem

Each event is stored by every node of every member, and a mirror never freed a commit. Of the busiest node's 6 MiB/s, most is mirrored. A mirror may drop what
it can fetch again, but three things read old commits: rules V6 and V7, current record values (the state holds only their hashes), and lookups by event id.

The store's part, spans that are compacted into packs at stable locations, is shared with the station's archive. This entry is about what a mirror keeps and how it reads the rest.

## Verifying a fetched commit

Only the chosen option was built.

| Option | Assessment |
|---|---|
| Trust the page's certificate | A dishonest station could serve another certified history, and a node would contradict its own earlier answers |
| A mountain range proof from the source | The smallest download, but it needs a new request, so a station of version 0.2 could not serve it. No hash covers a commit's event count either, which cursors and searches need |
| The stored mountain ranges as anchors | They exist every 256 commits, which can be a million events, and also lack event counts |
| **A stub with the previous hash and the event count, at least every 256 commits, 1,024 events or large commit** | It uses the existing `History` request. The rule is a function of one commit, so a later compaction needs no state to apply it again |

A stub replaces the commit's record at its location, so the index entries stay valid and nothing is appended.

## The basis window

| Option | Assessment |
|---|---|
| Keep everything for 15 minutes of the node's clock | Wrong after a partition: the next commits were made seconds after the mirror's head, and their bases are older than it |
| Keep whole commits for 10 minutes of commit time | An idle realm's time never advances, so a realm that ended with a burst would never be freed |
| Judge V7 by the 64-bit index key alone | A collision would quarantine an honest station |
| **Keep each commit's summary and event ids** | 53 bytes per event in large commits, measured, and about 170 for a commit of one event, calculated |

The window is kept in packs, and so are heads and current values, all of which become garbage later. A mirror therefore compacts one old pack again per released span.

A benchmark that writes ten budgets in five minutes cannot hold ten minutes of stubs. With `min_local_history` below the window, stubs are therefore shed once packs
exceed an eighth of the budget, and an old basis is verified against fetched commits. With the default, no commit waits for a source.

## Lookups by id

Keeping the event index costs 14 bytes per event for ever, and a Bloom filter per block 2 bytes plus a read of all filters per miss. Neither is a fixed disk.
The station is asked instead. Its positive answers are verified; a negative one is trusted, as its denial of a body already is. It is never used for a verdict.

A node that proxies for a peer asks other members, which may proxy too. With the station down that would never end, so such a request is marked and is never passed on.

## Leaving and denying

The first attempt (`8cf538a`) dropped the whole realm at start-up. It lost the answer `not_realm_member`, and on upgrade it erased realms that had been denied under the promise that they stay exportable.
Now the state stays, and the first start of a build that drops records which realms were already given up. A removal by another organization frees nothing: it would let a realm's owner erase a member's evidence.
For the same reason nothing is dropped while the station is unreachable. The reproduction's mirror went from 30.7 MB to 0.19 MB.

## Figures

One run each of a development build on a shared 32-core machine at a load average of 20 to 30, with two organizations on loopback and posts of 600 bytes in large commits:

| Events | Mirror before and after (MB) | Export, local and dropped (s) | Event proof, local and dropped (s) |
|---|---|---|---|
| 20,000 | 16.3, 1.5 | 0.26, 0.38 | 0.01, 0.02 |
| 200,000 | 167.5, 10.9 | 2.29, 4.98 | 0.02, 0.02 |

Blocks are fetched one at a time, so over a long link the round trip bounds the rate. Reading ahead was not built.

## Found on the way

- A restored station pulled its realms from commit 0, which its peers may have dropped. It now fills the mirror from its own backup when a peer refuses.
- A search block began at a multiple of 4,096 events, so the newest event of a small realm needed the station. A block can now begin where the local history does.
- An organization that joined a circle after the drop never fetched the circle's secret, because the scan for missing bodies skipped the dropped prefix.
- A redaction that precedes its post is read when the post arrives, so inside the window its commit is kept whole.
- The index of record keys followed the log, and so needed dropped commits to list current records. It now starts again from the state.
- A mirror that could not drop, or replayed faster than it dropped, passed the budget. It now pauses.
- That pause stopped a joining mirror for good, because a non-member's copy was never dropped. A copy whose log does not end with the removal now is.
- A member that had dropped a restored station's lost commits never reported, which stopped all their common realms. It now answers `Dropped` and shows the station's certificate of its head,
  and the station marks only that realm as incomplete.
- A mirror without the basis window fetched an old basis with its bodies. One that a later commit had redacted was then missing everywhere, and the mirror never reached that commit.
  Verification now fetches without bodies.
- A body that arrived after its commit lies in a later span, where a redaction missed it once the commit was dropped. The commit now stays as long as such a body.
  A body that arrives during the very compaction that drops its commit is still missed until its own span is released.
- The budget is measured every 250 ms. On loopback a join brought 156 MiB in one or two such intervals, against a budget of 64 MiB, and kept them for `min_local_history`.

## The Raft log and a dead follower

The report that a dead follower makes the leader keep 4 GiB did not reproduce. With `checkpoint_log_bytes` at 16 MiB, where the larger limit is 512 MiB, the leader's log stayed at
40 MiB (64 once) over 350 MB with a stopped follower and 350 MB with a killed one. A follower that is reachable and slow did extend it, to 32 checkpoints, which is a whole disk budget.
That now ends at 80% of the budget.
