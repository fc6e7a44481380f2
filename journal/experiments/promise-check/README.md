# Promise check

A recording client and a history checker that were written from the documentation alone. They share no code with the servers.
The client uses the Python SDK to sign, to verify receipts and to resume subscriptions. [Results](../../independent-checks.md#promise-check).

| File | Purpose |
|---|---|
| `operate.py` | Sets up 11 nodes in organizations of 5, 3 and 3 with default settings, and applies process and disk faults to the node of its host |
| `record.py` | Sends posts, compare-and-set writes, retries, grants, revocations and forbidden requests to single nodes, and records every answer |
| `check.py` | Checks the record, and prints the recovery times |
| `alter.py` | Alters a record in 29 ways, each of which one named rule must detect. The record needs every type of mark |

## Promises about failures

| Source | Promise | Rule, without `check_` |
|---|---|---|
| P1 | A receipt verifies, and its event survives the loss of a minority of disks and a power loss of all nodes | `receipts`, `final_logs` |
| P1, P2 | A position has one commit and one digest on every node | `digests`, `ranges` |
| P2 | Logs, pages and subscriptions have no gap, repeat or reordering, also when resumed on another node | `sequence`, `ranges`, `final_logs` |
| P3 | Only events that an authorized client signed commit | `authority` |
| P4 | Nodes without a majority neither commit, admit nor serve reads | `minority` |
| P4 | No node shows an uncommitted event | `digests`, `ranges` |
| P4 | Peers catch up within 30 s of a heal | `recovery` |
| P5 | Nothing first submitted after a confirmed revocation commits, and the revoked key reads nothing more | `revocations` |
| P6 | Bodies reach only the circle's members and their organizations | `confidentiality` |
| P7 | An event commits once. A retry gets its position, also after a revocation | `exactly_once`, `receipts` |
| api.md | A refused copy never commits. A batch keeps its order | `exactly_once`, `batch_order` |
| api.md | `min_commit` gives read-your-writes on any node | `min_commit` |
| sdks.md | Only one compare-and-set of a version commits | `records` |
| guarantees.md | A fault costs time, but no valid request is refused permanently, and no confirmed grant is lost | `refusals` |
| replication.md | A node with an empty or stale disk recovers by itself, and neither votes nor answers before that | `replaced_disks`, `minority`, `final_logs` |
| guarantees.md | Commits resume within 2 s of a leader's death | `failover` |

Not checked here: corrupt, full, slow and failing disks, clock skew and station time (replication.md); dishonest stations and relays (federation.md);
key rotation, transfer, backup and forced recovery (station-operations.md); node replacement, and that no SDK write fails in a rolling restart (operations.md);
P4's backlog of 3 million events; a page's `skipped_count`.

## Running it

Use a private network. `OPERATE` is `operate.py` with the options that its `--help` lists; `--hosts` has 11 names, which may repeat.

```sh
$OPERATE create_keys                    # once; copy the key directory to every host
$OPERATE create_image                   # optional, as root: block-level snapshots for this node
$OPERATE join_node                      # on all server hosts at once
$OPERATE enrol_persons                  # this and the rest on the client host
$OPERATE receive_marks > marks.jsonl &
python record.py --hosts $HOSTS --key-directory keys --directory client --seed 1 > history.jsonl &
# Apply faults, heal them, and run `$OPERATE scan_disk` on the server hosts.
kill $! && wait $!
python check.py history.jsonl marks.jsonl
python alter.py history.jsonl marks.jsonl
```

Partitions and power loss come from outside. Marks tell the checker what to expect of them:

| `$OPERATE send_mark ...` | Send it |
|---|---|
| `minority_start INDEX...` | After these nodes have lost their majority |
| `minority_end` | Before they regain it |
| `heal LIMIT_SECONDS` | Just before the last fault ends |

`replace_disk empty` and `replace_disk stale` do nothing unless all of the station's nodes are ready. Add `always` to replace a disk during a partition.
To interrupt a mirror's replay, limit the node's bandwidth, replace its disk, and isolate or kill it as soon as `realmlog node status --wait` returns.
