# Independent checks: reference verifier, mock peers, fuzzing, promise check

The crates' own tests share their authors' reading of the rules. These checks take their
expectations from `docs/` instead. [docs/testing.md](../docs/testing.md) has the commands.

## Reference verifier

It was written before any Rust source was read, and matched on its first run. Seeds 100 to 199 with
400 steps gave 123,038 runs (18,862 accepted, 40 error codes) and no difference. The specification
left two points to guess, and now states them: which certificate covers a commit when a run has a
handoff, and the verdict on a commit 0 without a genesis. No history produced `limit_exceeded`.

V8 is checked against every state since the basis, and `held_since` is derived from those states.
Copying the bookkeeping would only have tested it against itself.

## Byzantine check

An invalid commit with an arbitrary digest proves little, because a node that skipped the rule
would still refuse the digest. The mocks therefore compute a consistent digest, and the check
requires the rule's own code in the quarantine reason.

| Finding | Result |
|---|---|
| Members compared heads only with the next two in id order. Silent members between two honest ones hid a fork for the whole 60 s wait. Seeds 1 and 2 passed and seed 3 failed, so the scenario now selects its ids. | Fixed: all connected members compare. |
| Unanswered history requests held the shared page budget. A one-commit gap fill waited 7.7 s behind 4 such peers, and over 60 s behind 32. | Fixed: each source has a budget of its own. |
| An outsider who knows a bundle's id can name it in an invalid commit of its own realm, and a member of that realm receives the bundle in the proof. | Not fixed, because the proof needs it. It is a limit in `docs/federation.md`, and its scenario was removed. |
| A node passes a foreign station's receipt to the client unchecked. | The API tells clients to verify, so the scenario now tests the Rust SDK. |
| Once (seed 7, load average 125), a node did not quarantine after a proof that was sent a single time. It applied nothing invalid. | Not reproduced. Mocks lost messages when a session ended, and now repeat them: see `fault-check.md`. |
| A genesis needs no consent of the station that it names. | Reported. The `Station` route relies on it. |

Wrong guesses in the check itself:

- It expected a joiner to refuse a retired key that nothing had told it was retired.
- It expected `retired_key_epoch` from a station, which answers `unknown` to get a new admission.
- With five checks at once at a load average near 100, three seeds had timeouts in valid steps. The
  mocks answered on the thread that also signed histories, and did not serve the logs that they
  had pushed. Both were changed; the lost sessions that would explain it were inferred, not logged.
- One scenario sent a run under a new key without serving that key's certificate. It passed only
  when the preceding `Resume`, which carries the certificate, was processed first.

## Fuzzing

Ten targets ran for 25 s each without a sanitizer, with 14,000 to 2.2 million executions in the
nine that did not crash. `ledger_files` found a panic and an unbounded allocation for a manifest
whose snapshot catalog points outside its files. Both need a matching CRC, so they are unlikely on
a real disk. The catalog is now validated when it is opened, and 23,000 further executions passed.
`ledger_copies`, which was added later, ran 37,767 executions in 90 s without a failure.

## The check ran out of file descriptors

A run on two cores failed with "Too many open files". The 113 mocks gossiped the directory with each other, and their
process reached its limit of 20,000 descriptors after 16 s. From then on a mock's dial or accept could fail, which may
explain the intermittent failures above, although that is not shown. Mocks no longer dial to gossip. No case, timeout or seed changed.

## Promise check

An earlier independent check of `de3c45e` found 0 violations in 87,000 events and 330,000 revocations, and detected 14 of 14 altered histories. Its tools were lost.
An independent operator run of `de3c45e` from the docs passed 39 of 39 operator steps and 7 of 7 new-user steps with 0 violations.

[`experiments/promise-check`](experiments/promise-check/README.md) was then written from the docs and the Python SDK, without reading the Rust source. It lists the promises
and what it leaves out. Eleven nodes ran on separate 1-core virtual machines, and two recorders with seeds of their own on a twelfth, which reached every node during partitions.
Partitions dropped real packets, and a power loss dropped unsynced writes. The third organization ran on loop devices for block-level snapshots, so for it a power loss was only a kill.

| Run | Build | Faults | Events | Revocations | Violations |
|---|---|---|---|---|---|
| 311 | `79ce6bb` | 24 leader kills and pauses, two-way and one-way partitions, a power loss of all nodes. Twice in each station, a node with an empty or stale disk and nodes that had missed commits were the only majority | 196,448 | 2,064 | 0 |
| 312 | `79ce6bb` | 91 random, overlapping steps with partial partitions, pauses, power loss and 5 disk replacements | 171,349 | 1,976 | **15 stale reads** |
| 313 | `79ce6bb` | Three partitions of 10 s and one of 300 s | 695,279 | 9,022 | 0, after a correction of the checker |
| 314 | `a810bcd` | 24 leader kills and pauses, 19 disk replacements, power loss under 5% packet loss and on slow disks | 187,939 | 1,817 | **159 stale reads, 52 false denials** |
| 315 | `56f6712` | 25 disk replacements, three of them on slow links with a kill or pause 7 s later. No delay between organizations | 331,192 | 3,115 | 0 |
| 316 | `07a31c7` | 7 disk replacements of a node that was partitioned from one sibling, both, the other organizations or all nodes, before or after it started | 230,556 | 2,132 | 0 |
| 317 | `07a31c7` | 3 empty disks on a link of 12 or 18 Mbit/s. The node was isolated at its start, during its station's recovery, and with a kill during its mirror's replay | 73,691 | 720 | 0 |
| 321 | `634a77f` | Those of run 311 | 200,049 | 2,142 | 0 |
| 322 | `634a77f` | 60 random, overlapping steps as in run 312, then stale and empty disks in turn: 24 replacements in all | 173,596 | 1,719 | 0 |
| 323 | `634a77f` | In each station, a disk replacement of an isolated node, of one that reached half of its siblings, and during a partition of all organizations | 92,265 | 946 | 0 |
| 324 | `60ac3a6` | Those of run 311, then two empty disks and, 3 s later, a second power loss of all nodes | 229,406 | 2,451 | **9 stale reads** |

Runs 316 and 317 had one recorder and six machines. Run 316 recorded its first five minutes, before any fault, on `56f6712`.

The checker detected 29 of 29 alterations of run 311. `realmlog check clients` ran on a second federation on the same machines during that run's partitions and power loss, with 0 violations
in 32,773 events. On `a810bcd`, `check faults` passed seeds 290000 to 290015, and `check byzantine` seed 290000. [guarantees.md](../docs/guarantees.md#recovery-times) has the recovery times.

**The finding.** A node with an empty or stale disk answered reads of other organizations' realms as soon as its station had recovered, while its mirror was still replaying.
It served commit 31 of a realm of which it had served commit 3,661, and called an existing record absent. Once the workload added members later in the log, it also refused them with
`not_realm_member` and `unknown_realm`, which clients do not retry. Only reads without `min_commit` were affected, and no run lost, forked or duplicated an event.
Run 311 missed it, probably because its mirrors caught up while the stations had no majority. Reads now [wait for the siblings' heads](../docs/federation.md#pulling), which run 315 checked
with about a quarter of run 314's data on each node.

**Run 324 failed `check_replaced_disks`.** Within 5 s of the restart after the second power loss, two nodes whose disks had been replaced answered 9 reads without `min_commit` from older mirrors than they had served before,
such as commit 6,115 after 7,210. Their siblings had lost the unsynced ends of their mirrors too. In the realm of eight of these reads, the served commit was exactly the restarted siblings' head; the ninth was not examined.
That is what [federation.md](../docs/federation.md#pulling) describes, and P2 allows the lag, but the rule was not changed and the run was not repeated. All nodes caught up in 5.2 s, and the other rules passed.
The checker detected 29 of 29 alterations of this run, and `check clients` found 0 violations in 39,981 events beside it.

Three alarms were the check's own mistakes:

- Run 313 first reported 106 valid events as refused. All were `expired` with `stale_basis` at an age of 607 s or more, as rule V6 requires. The corrected rule passed on the same record.
- In run 314 a node discarded a corrupt mirror after a power loss. The short file came from the check's own unsynced copy of a stale disk. The node fetched the mirror again.
- The checker first detected only 28 of 29 alterations of run 321. `alter.py` had put the gap before a stream's first event, where it skipped nothing. It now selects a later event, and all 29 are detected on the same record.

## Built-in checks of `634a77f`

Each seed ran once, and none had run before.

| Check | Seeds | Result |
|---|---|---|
| `check clients`, on a second federation during run 321's partitions and power loss | 321 | 0 violations in 35,419 events, catch-up within 2.5 s |
| `check byzantine` | 300000 to 300005, 300100 to 300105 | 12 of 12 passed |
| `check faults`, eight at a time on 8 cores | 300000 to 300199 | **198 of 200 passed** |

- **Seed 300073 violated P4.** All three nodes of a member organization lost power, one of them 2.5 s after its disk was wiped, and a follower of the station was wiped 0.4 s later.
  For the remaining 63 s none of the three applied a commit of one mirrored realm, while their other four realms advanced. No log line named the realm. No commit was lost or forked.
- **Seed 300075 reported a node's exit.** The node stopped on an injected fsync failure about 2 s after that fault had been removed, so the check counted the exit in the next episode, which had injected no disk error.

[fault-check.md](fault-check.md) has the causes. `60ac3a6` is the fix for the first.

## One-hour soak

`experiments/soak/soak.toml` ran on `79ce6bb` with `--rate-multiplier 2.5 --seed 310001` on an 8-core virtual machine, and `sample_nodes.py` sampled its 12 nodes. The disk set the rate of 1,000 events/s:
an event takes about 5 KB over all nodes, and 24 GB were free. The run passed with 3.6 million events, 0 violations, and a commit and delivery p99 of 108 ms.

| Five minutes ending at minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Commit p99 of the median half second, ms | 98 | 102 | 99 | 99 | 99 | 98 |
| Anonymous memory, mean of the nodes, MiB | 46 | 55 | 64 | 70 | 75 | 80 |
| Anonymous memory, largest node, MiB | 58 | 73 | 81 | 90 | 96 | 104 |
| File descriptors, largest node | 144 | 157 | 160 | 176 | 178 | 182 |

Latency is flat. Memory and descriptors are not, although their growth slows. The workload added 333 realms and 7,330 grants, so this run cannot separate state from a leak;
[storage-engine.md](storage-engine.md#memory-over-a-long-run) has a control with constant state.

### With constant live state

The same file ran on 4-core virtual machines with `agent_grant = 1.0`, `realm_creation = 0.0` and `state_key_count = 4`.

The one-hour run (`56f6712`, 1,000 events/s, seed 320001) **did not finish**. Its machine was lost near minute 49, for an unknown reason, less than two minutes after it was measured at 22% of its memory.
Only the first 20 minutes of samples had been copied. In them the nodes' mean anonymous memory was 33, 37, 39 and 40 MiB per five minutes, against 36, 46, 51 and 55 MiB in the run above.

A shorter run with a similar history (`634a77f`, 5,000 events/s for 660 s, seed 320002) passed with 3.3 million events and 0 violations.
Its state was nearly constant: 3,601 grants against 3,231 revocations, and 5,686 additions against 5,007 removals.

| Minute | 1 | 3 | 5 | 7 | 9 | 11 |
|---|---|---|---|---|---|---|
| Anonymous memory, mean of the nodes, MiB | 44 | 61 | 65 | 69 | 69 | 71 |
| Anonymous memory, peak of the largest node, MiB | 61 | 77 | 82 | 92 | 87 | 90 |
| File descriptors, peak of the largest node | 61 | 116 | 163 | 170 | 170 | 179 |
| One node's sockets | 14 | 13 | 13 | 13 | 13 | 13 |
| Its open Raft log segments | 33 | 58 | 56 | 60 | 66 | 67 |
| Its open ledger segments | 6 | 11 | 16 | 21 | 26 | 32 |

**Descriptors grow with history.** Ledger segments stay open, about 9 more per million events on that node. Sockets do not grow.
Memory grew much less with constant state, and the largest node stopped growing after minute 7. The mean still rose by 2 MiB in the last 1.2 million events, so a slow growth with history is not excluded.

## Operator and new-user runs with a disk budget

A model that had not read the product's source followed the docs on loopback: one organization of three nodes and two of one, 64 MiB budgets, `min_local_history = "10s"`,
and an archive in a directory or in MinIO. Each main run wrote over 220 MiB, with bodies of up to 60 KB. It compared pages in both directions, subscriptions, records and
an export with every recorded receipt and body, and sampled lookups, edits, proofs and retries. The builds were dev builds on a loaded machine.

| Finding on `6b1c1aa` | Repeat |
|---|---|
| A station of `747dab0` that held more than its new budget never archived, because its nodes' version reports were refused as content | Fixed on `bf992f0` |
| A quarter to a third of the proofs of archived events never finished | Fixed on `bf992f0`: 25 of 25 |
| `record erase` failed on archived values, and left 106 of them readable | Fixed on `bf992f0` |
| A leader change during a round left an unlisted volume, which kept redacted bodies | Not seen on `bf992f0`, which had such a change, or on `e4ce88e` |
| A recovery replayed the whole realm into the mirror, filled the budget and never ended | Ends in 18 to 25 s on `bf992f0` and `e4ce88e`. One node used **191 MiB** |
| A join of a 150 MiB realm used 156 MiB | **116 MiB** on `e4ce88e` |
| A transfer larger than the target's budget never ended, and stopped the target's own realms | A new one ends on `e4ce88e`, with **105 MiB** and **93 s without writes** there. A target that was stuck before that build stayed stuck |
| After a restore from a backup older than the only member's local history, recovery never ended, and every shared realm stalled | On `ebd1b57` the others continue. **That realm is unusable, and its 5,500 later events are unreadable**, as are 500 of a realm without other members. Their bodies are in the archive, which preserves them |
| A full station refuses redactions and removals of members | Documented, not changed |

These passed with no wrong answer: reads of every age at the station and at a mirror, exports, four transfers of one realm in a row, erasure in open and closed realms
(the text remained only in Raft logs, within their stated period, and in MinIO's trash), leaving, denying and rejoining, retention, a frozen and an absent archive, ten kinds of damage to objects,
kills, a lost node, `chown -R`, moving a stopped station, moving the archive under load, `--remove-unlisted` under load, and a restore from a recent backup.
Of about 75 variants of the configuration, none gave a wrong size or duration. Five archive settings were wrongly refused, wrongly accepted or badly explained; all five are fixed on `ebd1b57`.
With the default `min_local_history` and `interval` and a budget of 128 MiB, 108 MiB written in 26 minutes kept every node below 80 MiB, and all 8,350 events read back.

The tutorial, the Python and TypeScript workers (150 tasks, each completed once), MCP, display names and filters showed no leak on `6b1c1aa`. Three findings remain:

- Without a worker name, `record get`, `get`, `put` makes every later write of that record fail until it has `--expect` or a worker name. One user at a terminal meets this.
- Without a worker name, a `put --expect VERSION` uses up another script's read. After one more `get`, that script's `put` overwrites the value with no error.
- Python's `since` and `until` take milliseconds. A time in seconds silently selects every event, or none.

## New-user run on `84ececf`

A model that had not read the product's source followed the tutorial and the SDK page with default settings, on a dev build with two organizations of three nodes on loopback.
It varied them through the CLI, Python, TypeScript, MCP and HTTP, and compared the results with what it had written.

| Finding | Evidence |
|---|---|
| **A background job's `put` overwrites a newer value** if the calling shell made the read or claim and there is no worker name | `claim --hold 1s; (sleep 4; put stale) & sleep 1.5; claim; put fresh; wait` ends with `stale` and no error. After one `get`, two `(sleep N; put) &` jobs both commit, in bash and dash. A later `list` in the shell also lets an outdated job commit |
| **The stream of all realms can skip messages after a member returns** | After `member remove`, `post` and `invite`, the post never arrived in 3 of 6 CLI trials and 11 of 20 Python trials. In the CLI trials `events` listed it. `invite` adds the root and the child circle in separate commits, which is the likely cause |
| Polling locks a single worker out | After `until [ "$(record get … 2>/dev/null)" = ready ]`, `claim` exits with status 2; without the redirection it succeeds. A sequential Python `subprocess` caller stays locked out after `get`, another's write and `get` |
| MCP rounds numbers in a JSON `value` | `123456789012345678901234` is stored as `1.2345678901234567e+23` |
| `tail --all --cursor-file` does not save its position on SIGINT | Three consecutive runs printed the same event |
| A refused `audit export` names a circle outside the agent's scope | The error has the id of a circle that `circle list` omits |

These held: revocation of renewed agents and sub-agents; scopes; ambiguous and pending names; 40 first joins of a running stream; streams during renewals and leader kills;
800 tasks, each completed once by four SDK workers; shell workers that read and write in one process tree of their own; filters, paging, prefixes, labels, display names and audit printing;
and MCP's size limit and continuation. No content of another circle was revealed.

## The history check after 0.3.0

It was written when 0.2.0 was the previous release. [`experiments/history-check.patch`](experiments/history-check.patch) corrects what no longer holds.

| Assumption | False alarm | Correction |
|---|---|---|
| A node of the previous release gives a page the time of a hidden head commit | `head_matches_log` in an upgrade | That rule applies to every node |
| Both releases give record events the same `message_id` | `served_event_is_in_log` in an upgrade | Only message events have it in their checksum |
| No cursor has an index of 4,096 or more | `cursor_is_within_head`, `skipped_count_matches` | A page's redactions after the log must be submitted ones of a closed realm, in a readable circle. Those of a stream are not judged |
| `station recover` needs no member list, and key counters are small | The recovery fails | It runs `consortium sign-members`, and passes no `--counter` |

It has no rules for transactions, policies or queues. `check faults` and `check simulate` judge those, with `--transaction-rate` and `--task-rate`.

Test nodes take ports from its range, so run it in a network namespace of its own.

## Checks of 0.4.0

A model that wrote none of the code ran these on `9b301983`, on a shared machine at load averages of 110 to 480 with a saturated disk.

### The unexplained violation of `check faults --seed 1`

An earlier run had counted one violation and kept no output. Loops of that seed and of new ones, with all output of failures kept, gave 8 failures in 73 runs, 20 of which used an older build. None was a loss, a fork or a leak.

| Runs | Report | Cause | Change |
|---|---|---|---|
| 840025 | `slow_catch_up`, 38 s | Its timing, such as 40 s before a restore began, suggests the saturated machine. Its logs were not read | None |
| Seed 1, three times; 840009 | One violation: `lossy_restore failed: timed out after 60s` | At load averages above 300 the recovery outlasts the timeout. In one run the import of 47 volumes alone took 61 s. The two whose logs were read completed it afterwards | None. The timeout stays |
| Seed 1 | The same, with one node that never reported | A corrupt mirror made the node restart. It had copied its injected faults for the next process, then confirmed the heal, and came back partitioned. This is inferred from the logs' times | It refuses a change of faults after that copy. No test: the window is a few milliseconds |
| Seed 1 | `lost_grant` and `unfounded_refusal` | The check cancelled its own revocation after 1 s, and so never recorded it | It records the attempt first |
| 840005, on `a35b06c9` | An undamaged node rebuilt its mirror | **A product bug.** The erasure queue hid an expired body before readers knew the cutoff, so its intact bytes counted as a broken erasure | Fixed. A ledger test gives the same error without the fix |
| The same run | A transfer timed out | Its 60 s spanned two losses of its station | A loss restarts that timeout, as other faults do |

The two rows with `lossy_restore` have the earlier run's seed and count. Which of them it was cannot be known. The first guess for the rebuild, a read that overlaps the zeroing, was wrong: the reader repeats such a read.

### History check

| Seed | Options | Receipts | Result |
|---|---|---|---|
| 8401 | `--volumes` | 16,069 | Held |
| 8407 | `--restore-interval 40` | 5,585 | Held |
| 8402 | Rolling upgrade from 0.3.0 | 13,097; 23,913 | **Missed the time limits for catch-up and writes** at a load of 340. Held on tmpfs with CPU priority |
| 8403 | `--sdk-load` | 8,897; 28,087 | **Likewise**, and an episode did not end. A commit then followed the final log, which explains two `not_realm_member` alarms. Held on tmpfs with CPU priority |
| 8422, 8424, 8433, 8437, 8443 | Later builds, with the proposal as a barrier or the floors of releases. On tmpfs | | Held |
| 8442 | Rolling upgrade from 0.3.0, on a later build | 25,939 | **A follower of 0.3.0 never rejoined** after its disk was wiped |

That follower could not decode an upgraded leader's snapshot. Since states load on first use, every realm summary had `is_closed` as a suffix, and 0.3.0 refuses trailing bytes.
The flag is now one more member fingerprint, which 0.3.0 reads without harm. `old_follower_installs_snapshot` failed without the fix, and seed 8442 held with it.

Two runs of `check faults` with only impaired leaders, slow disks, kills and power losses had 14 handovers, 7 delegations of floors and no violation.
Reading the `Sequencer`, the delegation, the handover's driver and the smaller state found no fault of safety.

### Slow cases, and clients of 0.3.0

Of 126 slow cases, 124 had the expected outcome. Six of them first failed, erred or passed unexpectedly on the saturated disk, and had the expected outcome on tmpfs with CPU priority, where two thirds of all cases ran.
`long_revocation_log_stalls_station`, a known issue, ended in a harness error and was not repeated. `lagging_mirror_refuses_valid_cursor` was not run.

`full_listener_stops_accepting` timed out once more with priority, and then passed. It used 46 s of CPU, against 25 s for 0.3.0 at the same time. Its reads search 5,000 realms for a name; the difference was not profiled.

The tutorial of 0.3.0 ran on new nodes with the old and the new CLI. Its Python tests (50) and its behaviour cases for Python and TypeScript (124) passed, as did 30 of 31 TypeScript tests.
The other one takes a hold of more than 31 days, which has an upgrade step. The Rust SDK of 0.3.0, the behaviour test of lost history and the fuzz targets were not run.

### Other findings

- `realm continue`, before it landed, refused the retry of a committed event once its person had accepted a successor. Any writer could also restore a deleted copy with a `verified` origin. Both have a case.
- A test of dropping passed only if an assertion ran before a second release, and failed 60% of its runs on tmpfs. Its "recent" commit was years old.
- `remote::power_loss_during_releases_loses_nothing` failed once at a load of 470, and its output was not kept. It passed in seven later runs.
- The access suite's test of a full backlog did not fill it within 60 s at a load of 200. With priority it takes 7 s.
- [access-review.md](access-review.md) has the review of the access server.

### After the last change

These ran on `d897e6c2`, the release's code.

| Check | Result |
|---|---|
| History check, seeds 8501 to 8504 and 8507, on tmpfs: volumes, the rolling upgrade from 0.3.0, SDK load, retention and restores | All held |
| `check faults`, seeds 9401 to 9406; `check byzantine`, 9401 and 9402; `check simulate`, 9401 to 9440 | All passed |
| The system test's `check faults --seed 2`, which had [timed out on a retry](bugs/idle-client-misses-generation.md) | 6 of 6 passed |
| Slow cases | 125 of 126 had the expected outcome. `expired_grants_fill_budget`, a known issue, passed with 5,969 grants. Alone it failed as expected, with 6,027, so it is at the edge of its trigger |
| Fuzz targets `access`, `proxy`, `check` and `client_binary`, 90 s each | No failure |
| The demo from the profile-guided package of `d0bd2992` | Passed |
