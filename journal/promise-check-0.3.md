# Independent promise check of the archive, the disk budget and pacing

A model that wrote none of the servers' code, and did not read it, took the promises from the design, the README and `docs/`. It recorded what clients
sent and received while nodes failed, and judged the records. The harness extends that of the [earlier check](promise-check-0.2.md) and is not part of the project.

## Promises and rules

All rules of the earlier check apply: P1 to P7, no older state, renewals, `gone`, pages, record listings and batch order. These are new.

| Promise | Rule |
|---|---|
| Archive and dropped history | Events, pages, searches, streams, records, retries and joins of any age equal the model or fail retryably. A failing store gives no wrong answer, and `archive verify` passes in the end |
| Disk budget | `du` of the data directory, taken every 0.5 s, never exceeds it |
| Lost history | In a private and in a shared realm, a lost commit's tokens get `invalid_cursor` at every organization and a kept one's never. All organizations give the same tokens. Nothing that another organization had read is lost |
| Erasure | No node's files and no archive object hold a message or record value 80 s after its redaction, also in a closed realm. A current value is never redacted in an open realm |
| P6 on disks | No node or archive has a body of a circle in which its organization never had a member, unless it was the station |
| Transfer confirmation | An acceptance of a retired key is refused (until fd7b847, which lets the new station confirm it: all 7 such transfers of seed 1713 succeeded). A later member gets a moved realm within 30 s, also after its former station rotated its key |
| `chown`, moving a station | After either on all nodes, the station serves within 30 s without a key and loses nothing |
| P5 when paced | New events and reads go to all three nodes as soon as a revocation is confirmed, and none succeeds. A node that is cut off from its siblings answers no read and admits nothing |
| Revocation under overload | Revocations commit while 80,000 events/s are offered, and no later event of the revoked sender commits |
| Hidden circles | A hidden event, message or circle gets the same answer as one that does not exist. A page with more to come ends at its last event or where it began |

**The checker can fail.** It reported the expected rule for 41 of 41 alterations of seed 1510's history, such as an unerased body, a lost token that a member accepts, and an answer
of an isolated node. One of them first backdated the revocation of an agent that had done nothing, and broke only another rule. It was corrected to choose an agent with a committed event.

## Setting

Three organizations of three nodes ran on nine 2-core virtual machines, with TLS and 40 ms between organizations. A tenth ran 7 client processes with 7 realms each, and an eleventh
an in-memory S3 mock for each organization. Every 10 s until second 190, a seeded schedule hits one or two organizations, mostly at the leader: kills, pauses, empty or stale disks and mirrors,
a lost majority, or no route to the siblings or peers. Each run also has a move, a `chown`, a key rotation, about 14 transfers, 14 joins, and a power loss of one to three whole organizations.
At second 222 one station, which has just committed while its peers were down, loses every disk and recovers from a backup.

| Profile | Settings | Backup's age |
|---|---|---|
| Paced | Default storage, retention of 20 s at one organization, constant revocations, and 5 s of overload. Pacing is inferred from the load and the delay | 2 minutes |
| Archive | Budget 128 MiB, `min_local_history` 10 s, `interval` 5 s. Four times for 3 to 7 s, each store is down or slow, loses replies, or flips bits in what it returns | 14 s, after the load has paused |

## Runs

Builds are optimized development builds unless marked. The median load was 1,470 to 2,200 receipts/s. Letters name the findings below.

| Seed | Commit | Profile | Receipts | Stream events | `grant_revoked` answers | Recovery | Peak of the budget | Violations |
|---|---|---|---|---|---|---|---|---|
| 3 | b23be89, release | Paced, a short trial on one machine | 67,507 | 276,643 | 9,479 | 3 s | | None |
| 2 | 643769e | Archive with 32 MiB, a short trial on one machine | 62,343 | 253,929 | 1,467 | 3 s | 144% | C, F, G |
| 1103 | 643769e | Paced | 419,167 | 1,099,877 | 95,222 | 52 s | | D, F, H. 10 of 28 realms were not judged, since the harness sent a plain `min_commit` after the late recovery |
| 1206 | 643769e | Archive | Not judged | | | Never ended | 114% | A, C, D. The run was stopped |
| 1323 | 643769e | Archive, a seed without flipped bits | 489,786 | 1,705,056 | 23,660 | 47 s | 142% | B, C, D, F, G, I. The token realms were not judged |
| 1408 | 0d2a207 | Archive, with retention | 400,368 | 1,471,467 | 21,403 | 27 s | 113% | B, C, E, G, H |
| 1510 | 2193557, release | Paced | 507,431 | 2,399,288 | 108,105 | 22 s | | D by 0.06 s, H |
| 1611 | fe50330 | Archive | 422,458 | 1,334,760 | 20,139 | 42 s | 163% | C, D, G, H, I |
| 1713 | ecc5aaf | Paced | 481,250 | 2,149,963 | 91,721 | 64 s | | D, H, J |
| 1814 | 132f463 | Archive | 405,145 | 1,414,880 | 20,370 | Not judged | 107% | C, G, H, I. The stores' machine was lost at the restore, so only the first 200 s were judged, and no file was scanned |

No judged run lost a confirmed event outside the restore, forked, repeated an event, answered from an older state, accepted a revoked grant or a lost token, or revealed a hidden circle.
Under overload the first revocation took 289 to 408 ms, above the target of 250 ms, and the other 24 took 25 to 162 ms. None of 105,000 later events committed.

| | Finding | State at the end of the check |
|---|---|---|
| A | **Data loss.** After a store had returned flipped bits for 7 s, one object stayed damaged for good: erasure wrote back what it had read. Archiving and a transfer stopped | Fixed in 9b55028. All archives verified in seeds 1408 and 1611, which also flip bits |
| B | A mirror stopped for good at a commit with a dropped basis, once at all three nodes for 2 minutes | Fixed in 0e4b77d. Not seen in seeds 1611 and 1814 |
| C | Nodes exceeded the budget while they refilled a disk, imported a transfer or recovered | **Open.** `docs/archive.md` now calls the budget a target |
| D | A recovery keeps the organization unavailable for over 30 s. With a budget it copies whole realms into the mirror, even if it lacks few commits. Without one the cause is unknown; the release build was the fastest | **Open** |
| E | 10 redacted bodies were still in a mirror's pack after 130 s | 956f63c fixes the probable cause. Not confirmed, since the only later run with an archive has no scan |
| F | `events?message=` listed later redactions too | Fixed. Not seen from seed 1408 on |
| G | A mirror answers `gone` for a dropped post whose redaction it has not yet applied, up to 5 times per run | **Open.** `docs/dropping.md` allows it, and `docs/api.md` does not |
| H | `records?after=` at a lagging sibling gets the non-retryable `invalid_cursor` | Changed in 9a5e64a, after the last run |
| I | A node at the end of its budget, or refilling under it, needed 31 to 50 s to serve a realm after a heal or join. Further faults overlapped most cases | **Open** |
| J | After a transfer to an organization, two of its nodes kept about 740 of 8,487 bodies of the dropped mirror copy. Two were still there 115 and 182 s after their redaction | **Open.** Reads hide them |

## Faults of the harness

- The page rule refused the cursor `0.0` of an empty first page, in seed 1323 (16 reports, of which 12 were read). That constant reveals nothing, so the rule now allows it.
- In seed 1408 only the client's timeout showed finding B. Later runs also require every node to serve the last commit within 30 s.
- Since the docs changed, seeds 1713 and 1814 allow a transfer under a retired key's acceptance.
- An attempt with an archive on b23be89, which has none, recorded nothing.

## Changed tests

The hunks that change or remove lines of test files, from 2a5e3e5 to 132f463, were read, not run. The ledger search test, the duplicate-node test, `display_names.rs` and the console step are as strict as before.

| Test | Change |
|---|---|
| The behaviour case for display names | It had lost its second organization, which was restored. It still does not assert a name's removal, which only the Rust system test does |
| `small packs are merged` | Removed, and then restored as a test of its own with another workload |
| `realm_larger_than_the_budget_is_transferred_in` | It now waits until the target's mirror is below 60% of the budget, so it no longer tries a transfer into a full station |

## Not covered

- Every commit after 132f463, and a release build of anything after 2193557.
- Dishonest peers, and so forged transfers and `confirmed_transfers`. Five-node stations, changes of membership, clock skew, full disks and mixed versions.
- A real S3 server, a directory archive, default archive intervals, and a backup that is older than the members' local history.
- Denied realms, `kept_realms`, the space that leaving returns, proofs and audit exports of released history, and erasure from a Raft log with default checkpoints.
- Whether timing or a stream's progress messages reveal a hidden circle. Display names, labels and the SDKs' own retries.
