# Independent promise check of 0.2

A model that wrote none of the servers' code, and did not read it, took the promises from the design, the README and `docs/`. It recorded
what clients sent and received while nodes failed, and judged the records. The harness extends an earlier independent one and is not part of the project.
It takes codecs, signing, receipt verification and the submission of grants from the Python SDK, and makes all other requests itself.

## Promises and rules

The checker replays each realm's final log through its own model of members, circles, messages and records.

| Promise | Rule |
|---|---|
| P1 | Each receipt's event is in the final log at that position. No position has two digests |
| P2 | Logs and streams, also the all-realms stream, have no gap, repeat or reordering. An event follows all that were confirmed before its submission. `min_commit` holds. Records match the model at the answer's head |
| No older state | No read has a head below a commit that the same node had returned in a read or stream before it began |
| Lost history | After a restore, a cursor or `min_commit` of a lost event never succeeds, and that of a kept or new event never gets `invalid_cursor`. Nothing confirmed before the backup is lost. Shared realms lose nothing |
| P3 | Each entry passes the model's roles, scopes, versions and holds from its basis on. A refusal for a version, hold, membership, expiry or revocation is deserved in some state during the attempt |
| P4 | No read or new write succeeds while a majority is down or split. Whatever was read is in the final log. Within 30 s of each fault's end, a restore included, each node serves every commit confirmed before it |
| P5, renewal | Nothing begun after a confirmed revocation succeeds under any grant of the agent or its sub-agents. No renewal commits after the revocation, also after a restore. `RevokeOnly` leaves the other grants working |
| P6, reads only | Readers get only their circles. No answer that reflects a redaction has its body |
| P7 | No event is in a log twice, and no retry of a committed event is refused |
| `gone` | Only for a message that is at least as old as the retention, at a node or former or current station with retention, or whose only other holder had expired it before a restore. `unavailable` comes only from the route of one event |
| Pages | Events, order and `skipped_count` equal the model's, in both directions and under each filter |
| Records by prefix | Keys, versions and values equal the model's at the page's head, in UTF-8 order, while keys are written and deleted |
| Batch order | A request's events commit in its order in each realm, with preconditions, repeats and concurrent duplicates |

**The checker can fail.** It reported the expected rule for 28 of 28 alterations of a recorded history, such as a dropped event, an older head, a late renewal and a reversed batch.

## Setting and schedules

Three organizations of three nodes ran release builds with TLS on nine 2-core virtual machines, with a round trip of about 28 ms between any two nodes.
A tenth machine ran 7 client processes (5 in the first run), each with three shared realms and one private realm. Most batches used pipelined connections.
One organization had `message_retention = "20s"`, and one had default checkpoints. Pacing is inferred from the load and the delay, since no metric reports it.

A run lasts 250 s. Every 10 s until second 190, a seeded schedule hits one or two organizations, mostly at the leader, for 2 to 5 s: SIGKILL, SIGTERM, SIGSTOP, an empty or
stale disk or mirror, a lost majority, or a kill of all nodes. Power losses and network faults overlap with these. Each client transfers one realm, and from seed 303 on a station key rotates. Writes then pause,
one organization loses every disk, and it recovers from a two-minute-old backup while a peer's leader is killed.

## Results

"Node faults" counts each node that a fault hit. Each run also has one restore and one transfer for each client.

| Seed | Commit | Power losses and network | Node faults | Receipts | Reads | Stream events | Batches (repeated) | Longest catch-up | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 101 | acee168 | 2 of all nodes, 6 partitions | 71 | 117,151 | 97,886 | 225,655 | 14,605 (5,240) | 14.9 s | 1 cursor; 147 reorderings, then a documented exception |
| 202 | f457749 | 2 of all nodes, 1 of one, 4 partitions | 61 | 313,944 | 138,808 | 702,983 | 44,827 (16,052) | 19.3 s | 7 cursors |
| 303 | 663301f | 1 of all nodes, 3 partitions, packet loss, slow disks | 46 | 314,040 | 132,073 | 974,272 | 45,333 (15,645) | Over 30 s | 2 reorderings, 1 slow recovery |
| 404 | 65d3638 | 1 of all nodes, 1 partition, 135 s of slow disks with more SIGTERMs | 39 | 374,680 | 148,464 | 1,242,499 | 52,982 (17,910) | 20.8 s | None |
| 505 | 65d3638 | 2 of all nodes, 4 partitions | 55 | 342,384 | 141,546 | 1,029,357 | 48,890 (16,789) | 25.8 s | None |
| 606 | 4f436f8 | 1 of all nodes, 3 partitions, 50 s of slow disks | 48 | 364,426 | 145,603 | 1,092,718 | 50,753 (17,391) | 19.5 s | None |

The median rate was about 1,470 to 1,700 receipts/s in seeds 303 to 606. No run lost a confirmed event outside a private realm's restore, forked, answered from an older state or renewed a revoked agent.

| Finding | Evidence | State |
|---|---|---|
| `before=` with the first cursor of a new generation got `invalid_cursor`, so a backward walk could not reach earlier history | Seeds 101 and 202, in every private realm that was probed at that cursor | Fixed in c5042da: all 177 probes of new cursors in seeds 404 and 505 passed. Seed 303 lacks the fix, and recovered too late to show the fault |
| A put with a precondition committed after its successors, during a transfer | Seed 303, once | Not seen after 039b41f |
| The same without a transfer: the node sent the batch again after a 2.3 s stall of the station | Seed 303, once | Not seen after 65d3638. It was too rare for three runs to prove the fix |
| A recovering station calls an honest peer's response invalid (`duplicate_event`), and waits 10 to 22 s before it asks again | Seeds 303 and 404. The recoveries took 33 and 20 s, and the others 11 to 24 s | Fixed after 2a5e3e5: a dry run found its own event in a mirror that another pull had advanced. It cost time and no data |
| One corrupt node that starts while it is cut off from two intact siblings logs that the station needs a forced recovery | Seed 101. It joined by itself after the heal | Not tested again |
| During a key rotation, submissions ended as `unknown` with `invalid_certificate` | 9 in seed 404. The 32 more in seeds 505 and 606 were not examined | Allowed, since the client repeats them |

## A rule that was wrong

The first `gone` rule allowed it only where retention applied, and flagged 800 views in the first run. They were messages of circles that a restored station shared only with the
organization that had expired them, so no member could return them. `docs/api.md` allows this ("the realm's station has lost it"). The rule now permits exactly that case, and the same history was judged again.

The checker also crashed on four histories of seed 404, because it did not know the `next` of an empty page of records whose index is being built. It learned that token, and judged them again.
An attempt of seed 303 whose servers had not been set up recorded nothing and was repeated.

## Not covered

- Dishonest peers, P6 on disks, and the erasure of redacted or expired bodies from files.
- Backlogs of millions of events, overload, five-node stations, changes of membership, clock skew, full disks and mixed versions.
- A restore while writes are in flight, and record versions of a lost history.
- Subscriptions and `GET /v1/realms` as answers from an older state: streams only raise the mark that later reads must reach.
- The SDKs' own retries, labels and display names.
