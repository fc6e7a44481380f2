# Review against library and kernel contracts

A model that wrote none of the code read it for mismatches that could lose confirmed data, give a wrong answer,
leak a body or let a peer or client panic a node. The method was reading; only the fixes have new tests.

## Fixed

| Defect | Consequence | Fix | Test |
|---|---|---|---|
| A restart only synced the write-ahead log's last batch. After a failed fsync, Linux keeps the pages readable and marks them clean. | The replica acknowledged entries that were only in the page cache. The loss showed later as a damaged log. | Write the batch again before the fsync. | `batch_that_was_only_in_the_page_cache_is_written_again` |
| `Store::open` trusted a manifest that a killed process had renamed without a directory sync. | Files and log entries of the previous checkpoint could be deleted before the new one was durable. | Sync the directory first. | `store_does_not_open_unless_its_manifest_is_durable` |
| Retention zeroed bodies in a segment that a backup or snapshot transfer was reading. | The copy passed its hash, but its manifest listed the zeroed bodies as present, so they read as corruption. | Exported files hold a shared `flock`, which postpones expiry. | `expiry_does_not_damage_an_open_export` |
| The compact codec accepted batch paths of any length, and a one-byte reference decodes to a 32-byte sibling. | A peer's 16 MiB frame could decode to 512 MiB, which federation's budgets counted as one entry. | Refuse paths above `MerklePath::MAX_LENGTH`, which never verify. Such a run is now a decoding error and yields no misbehaviour proof. | `batch_path_above_the_length_limit_is_refused` |
| The store closed segments before it synced them. | Linux reports a write-back error to a descriptor opened later only while the inode stays cached. | A segment stays open until a checkpoint covers it. | `segments_stay_open_until_a_checkpoint_has_synced_them` |
| An injected power loss undid file contents only. | Fault tests could not detect a missing directory sync. The Raft directory's creation and the `init` marker's removal had none. | It also undoes file creations and removals. Renames and directories are still not undone. | `power_loss_undoes_creations_and_removals_after_the_last_directory_sync` |
| A redaction was not postponed by an export. | A backup could hold a body with a present marker and a failing checksum. | An exported file gets only the marker, and is zeroed later. | `erasure_and_discarding_do_not_damage_a_partly_copied_export` |

## Read without findings

| Area | Checked |
|---|---|
| Consensus, against the source of openraft 0.10.2 | Votes are durable before `save_vote` returns, and appended entries are readable at once. `save_committed` precedes apply, so the read index covers everything visible. A restarted leader needs a new election. `LogEntryDiscarded` maps to an unknown outcome. Checkpoints cover every purge. |
| Append streams | Followers answer in completion order, although `NetStreamAppend` requires request order. This is harmless in 0.10.2, whose `handle_response_stream` keeps the greatest acknowledgement. `ResponseOrder` has since been added, which drops late responses. |
| Signatures | Every `unsafe` block, limb bounds, digit recoding, decompression, the range of `s`, cofactor clearing and the batch coefficients, against the verification equation of ed25519-zebra 5.0.1 and the decompression of curve25519-dalek 5.1.1. |
| Transport, against rustls 0.23.49 | Proof of key possession, mandatory client authentication, the chain from TLS key to organization, disabled resumption, the dialer's check of its target, frame bounds and the channels restricted to siblings. |
| Operator routes | Token layers, the minimum token length, join tokens and file names in backups. |
| Confidentiality | Events, records, subscriptions, audit pages, proofs and explanations in the API; body filters in federation's history pages, body requests and fan-out. |

## Second review: the redesigns after `3646dd6`

Another model that wrote none of the code read the changes through `722ea42`, and also the reducer, the Merkle map, the
mountain range and the ledger, which the first review had left out. It found no way to get an invalid event accepted,
split verdicts, lose a confirmed commit or leak a body. The defects below were found by reading and were not reproduced.

| Defect | Consequence | Fix |
|---|---|---|
| Messages between nodes changed, but the protocol name did not. | Nodes of two builds connected and misread each other. The documented rolling upgrade would have failed writes. | `realmlog/2` and an upgrade note (`5779f6a`). |
| The revocation index wrote its checkpoint on the inserting thread. | Every 98,000th revocation held the station's state lock through a paced write-back and several fsyncs. | A background thread (`de3c45e`). |
| Revocation entries are unsigned, so a peer can add forks that all revoke one grant. | Each event under that grant read all of them from disk. | The answer per log and grant is cached (`de3c45e`). |
| A sibling added a commit to its state delta before it loaded the state. | After a transient read error, the state was one commit ahead of the log. | The ledger stops and is fetched again (`0a65fb6`). |

### Open

- The cached answer holds for one log. A dishonest organization that revokes its own grant on many forks, and changes
  its checkpoint with each event, still makes each lookup read all those forks. That costs time and changes no verdict.
- Under load, the fsync after a misbehaviour proof waits up to 30 s for paced write-back. A power loss in that time can
  lose the proof, until another member sends it again.

### Changes to fault tests and benchmarks

| Commit | Change | Verdict |
|---|---|---|
| `011b03e`, `39d4a7e`, `3dcf255`, `52a4617` | A real quarantine, a lost revocation, unexplained corruption and unsynced file names are detected. | Stricter. |
| `381d0fa`, `4935196`, `35da99a`, `cac45f7`, `5b0dc17`, `2e19c46` | New cases. | Stricter. |
| `9cef1ed` | The long revocation log has 400,000 entries instead of 160,000. Mocks serve no segments. | Stricter. `false_segments_change_no_verdict` was added later, and fails if a node skips the hash of a segment. |
| `67cb8fa` | A mock repeats unconfirmed messages on a new session. | As strict: a message that a node has received is not repeated. |
| `a654e43` | Port ranges. The generator accepts `unknown_grant` for an agent whose person it has also revoked. | As strict. |
| `5ab225d`, `722ea42` | A delayed fsync fails by the fault at its end instead of its start. A mock serves and announces a run under one lock. | As strict. |
| `f742538` | One signer may fill 574 of a queue's 1,021 slots instead of 510. | Follows the new budget rule, and adds a check per connection. |
| `914b104`, `5285b84` | Three scenarios moved to a one-node target, and a notice was retried after any failure. | Weaker. `37b9a6f` runs both sizes and repeats a step only after an election. |
| `37b9a6f` | Up to three attempts on three nodes after an election, besides the one attempt on one node. | Stricter than its parent. Weaker than before `914b104`: a false quarantine, a reordered subscription or an accepted oversized frame was also repeated if it overlapped an election. Those now fail at once. |
| `5dcc4f5` | Log lines after an injected power loss were ignored, panics included. | Weaker. `37b9a6f` counts panics again. |
| `7b58a27` | `bench run` keeps no undo log unless its schedule has a power loss. | Saves about 1% of CPU time, which is no gain of the product. |
| `06c2720` | The generator's retry window grows from 128 up to 4,096. | Can shorten a catch-up by itself. |
| `bf3e920` | `bench subscriptions` measures after a control phase, with paused clients on their own runtime. | Not comparable with earlier figures. |
| `cc5772a` | `bench verify` applied 256 commits per call, and a node at most 96 entries. | `f73ccd9` uses 96. |
| `9f28fe9`, `cba5128` | Fewer presigned events, and a measurement of the AVX2 backend. | Neutral. |

### Checked without findings

| Area | Checked |
|---|---|
| Reducer, against `docs/protocol.md` | The commit rules, V4 to V9, every action's effect, rollback after a wrong digest, and V7 across a staged run. |
| Skipped and cached checks | The memo of own admissions, the revocation filter and archive generations, scope summaries, pooled receipts, absent index keys, sibling templates and state deltas. |
| Apply | A proposer's entries and a follower's decoded ones give one verdict. Barriers, checkpoints and purges use the state machine's position, not openraft's. Failover matches openraft's `handle_transfer_leader`. |
| `unsafe` | Feature detection of all four kernels, the exactness and limb bounds of the AVX2 multiplication, digit layouts and scalar reduction. |
| I/O | `O_DIRECT` blocks and reserved segments in the write-ahead log, `sync_file_range` without wait flags, failed background writes, and the accounting of the TLS send buffer. |
| Format 1 | Two three-node organizations ran the build of `3646dd6`, were killed, and restarted with the new one. Event listings were equal, a newly joined circle's bodies arrived, and a scrub passed. In a second run, three sampled grants of 1,100 revoked ones stayed revoked, also after a checkpoint and the loss of one disk per station. |

The SDKs, the console, the audit tool and most of the CLI were not read.

## Third review: keys and transfers, compaction, and a proposal as the barrier

A third model that wrote none of the code read the changes from `5583e43` to `445ce25`. No version of openraft, rustls or the curve
libraries changed in that range, nor any `unsafe` block of a node, so those were not read against their sources again.
Each defect below has a test that failed before its fix.

| Defect | Consequence | Fix | Test |
|---|---|---|---|
| The dry run refused every page with a conflicting certificate. A new station hashes whichever certificate it had as the handoff. | The former station, or a relay with its retired root, locked every later member out of a genuine realm. `confirmed_transfers` did not help. An honest member that had applied a conflicting commit could also never report to a recovery. | A conflicting key counts as retired in the dry run. The refusal dated from the time when silence confirmed a transfer. | `new_member_replays_a_genuine_transfer_whose_handoff_has_a_conflicting_key` |
| A recovery dropped a whole page whose last commit had a refused key, and counted the peer as having reported. | Genuine commits in that page were lost, and their positions reused. | It then pulls the shortest certified pages. | `recovery_takes_the_genuine_commits_of_a_page_that_ends_with_a_forged_one` |
| After `--skip-unreachable`, a station certifies its transfers and removals from the mirror before it imports them. | A peer that withheld the end of its report could show that certificate, and halt the whole station after each recovery. | During a recovery, a commit in the mirror halts nothing. The test begins at the report; that a peer obtains the certificate was only read. | `certificate_of_a_commit_that_a_recovery_has_yet_to_import_halts_nothing` |
| A manifest that a full disk refused left its new packs behind. | Each compaction on a full disk used more space until a restart. | They are removed like new runs. | `full_disk_removes_only_the_packs_of_the_manifest_that_it_refuses` |

The first attempt at the second fix still lost the commits: the mirror starts at commit 0, where a refused key had certified what the
backup held. The governed commits are now copied first. For the third, signing only recorded transfers was rejected, because the
record can precede the import too.

### The limits in `docs/keys.md`

| Limit | Judgment |
|---|---|
| A node has not learned of a rotation | Inherent: no clock is trusted, and nothing undoes an applied commit. |
| A station commits another organization's retired admission | Inherent: V4 may use only the log. |
| A former station signs another history for a node before the transfer | Inherent: the design protects a node only once it has the successor's first commit. |
| A former station never confirms under its new key | Inherent: retired certificates extend no log, and the successor can be the accomplice. |
| A former station up to version 0.2 answers no later member (added) | Inherent in those versions, with all parties honest: they serve a commit only to their own view of the members. With `747dab0` as the former station, a new member caught up if that station was still a member or had left before the transfer. It waited, with the cause in `doctor`, if the station left afterwards. Version 0.2 was only read; asking it for `TenureEnd` would be possible. |
| A key retired after the backup, and `install-key` after a rollback | Inherent: genuine and forged commits have the same signer, so the station can only choose between losing and taking both. |
| The consortium confirms a wrong root | Inherent: it can withdraw a member anyway. |

### Changes to tests

| Change | Verdict |
|---|---|
| `check faults` obtains another acceptance when one is refused for its key | As strict: the new one must have another key, so a false refusal fails unless a rotation follows within the step's timeout. |
| `after_a_transfer_only_the_new_station_counts` lets the former station sign with its new key | As strict: the member still reaches only the new station. |
| The renamed tests of forged transfers | Stricter: they wait for the refusal and check its reason. |
| `recovery_takes_no_commit_of_a_conflicting_lineage` (this review) | It expects a finished report and exactly the genuine head, instead of an error and any other head. |

### Checked without findings

| Area | Checked |
|---|---|
| A proposal as the barrier | It is created after the batch, and an entry that commits follows all that had committed before its creation, under any leader. Early results follow the apply. A failed or absent proposal falls back to ReadIndex. Carried entries meet the own revocation log again in the state machine. `docs/station.md` lacked the rule. |
| Compaction | A pack and its name are synced before the manifest, and files are removed after it. No seal splits a commit from its bodies. Pack numbers are not reused. Exports keep their descriptors. Transfer commits survive dropping. |
| Consensus | The order of append responses, the position marker's rename after the fsync, `syncfs` before a move ends, and the sync of a received snapshot. |
| `unsafe` in the simulator | The system call stub, the initial stack frame, context switches, the vDSO patch and the seccomp filter. Only `check simulate` runs them. The replacement of `foldhash` seeds from the operating system. |

## Fourth review: the dry run, and the release of history

A fourth model that wrote none of the code reproduced the three cases that the third had left open, and found one more.
Each test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| A recovery dropped genuine commits that follow another station's retired tenure in a page that ends with a forged commit. | A recovery's dry run cuts an uncovered page at the first commit of an own tenure. | `recovery_takes_the_genuine_commits_between_a_retired_tenure_and_a_forged_commit` |
| A relay could replace a covered page's certificate by a retired one in the second fetch. | The second copy must end with the same commit and key. | `covered_page_is_refused_if_its_second_copy_has_a_retired_certificate` |
| A dry run reported an unknown `rules_version` as a failed pull. | It follows the remaining commits by hash and certifier. Once they are covered, the intake pauses the realm as usual. | `unknown_rules_version_in_a_retired_tenure_requires_an_upgrade` |
| New: an honest member that had applied a refused key's fork, longer than the recovered log, could never report. Its realms stayed closed. | A recovery follows such a fork by hash. It is an error only if an accepted key has certified it. | `member_that_applied_a_longer_fork_of_a_retired_key_can_report_to_a_recovery` |

| Rejected | Reason |
|---|---|
| A dry run of the shortest pages | One round trip per commit, for every realm that the latest key has not certified. |
| Pausing the realm as soon as the dry run meets the version | A retired root could forge the upgrade and stop the realm until a restart: `unknown_rules_version_that_only_a_retired_key_certified_pauses_no_realm`. |
| Tolerating a fork at any commit | A genuine page would cover a forged one before it: `current_key_covers_no_page_that_its_commit_does_not_follow`. |
| Tolerating only `CommitError::Fork` | The first attempt. If the lost commit is a transfer, the reducer reports `wrong_station` first. |

Counting a conflicting key as retired in the dry run is sound: its transfer needs the same confirmation, it convicts nobody, and it
raises no key epoch. `recovery_takes_no_commit_of_a_conflicting_lineage` now checks both ledgers. In
`no_current_key_covers_a_transfer_that_a_conflicting_lineage_certified` every refusal matched the expected words, so it now expects the forged hash.

### The archive and the release of history

These were read for lost data and wrong answers only. `object_store` 0.14.3 with `with_fsync(true)` syncs the file, its rename and new parent
directories, also for multipart uploads, but no deletion. A node releases only what a checkpointed catalog lists and it has found in the store,
and the leader reads each object back first. Every block, descriptor, index page and body is verified before it is served.

| Finding | State |
|---|---|
| A mirror refused a dropped block that ends with a handoff of a conflicting key, from every source. | Fixed: it leaves that certificate out. `block_that_ends_with_a_conflicting_handoff_is_readable` |
| Retention deleted an object before the catalog recorded that. A redaction in it then stopped every round. | Fixed by a tombstone. |
| After a transfer away and back, a backup from before both lists only erased bodies, and the restored station reports them as gone. | Fixed, according to its author, except for bodies that no member holds: `transfer_moves_archived_history_and_erases_the_former_archive`. |
| A realm is archived once its current members have reported. A body that only a former member returns later is then refused. | Open. Only read. |
| An erasure in a directory that times out keeps running without its lock, and can rename the retry's partial file into place. | Fixed in the sixth review. |

## Fifth review: recovery from a peer that has dropped commits

A fifth model that wrote none of the code read `0abfc2e`, `be06944`, `2193557`, `0d2a207` and `77aa5bd`, with the dry run, transfer confirmation,
`Resume`, fork verdicts, the key judgment and the handshake. It did not read the directory's gossip. **It found two further cases in `77aa5bd`**, and a missing bound in `fd7b847`.

| Case | State |
|---|---|
| A report of dropped commits was ignored if the governed ledger lacked the realm, as after a creation or transfer that followed the backup. A later peer's prefix of the log, or the genesis submitted again, then opened the realm. The station served an older state and reused certified positions. No stolen key was needed. | Fixed: the station records the commit number, and each import and genesis checks it. `later_peer_opens_no_dropped_realm_with_a_prefix_of_its_log` and `genesis_of_a_dropped_realm_does_not_commit_again` failed before. |
| A key that was retired only after the backup can certify any commit number in such a report, which closes that realm for good. Its holder need not be a member. | Not fixed, and now a limit in `docs/keys.md`. The genuine report has the same signer, no chain to check, and can come from a member that joined after the backup. `report_of_dropped_commits_needs_a_key_that_the_recovery_accepts` shows it, and that no other key can. |

Marking the absent realm as incomplete was rejected: that mark also closes the mirror, so the second case would have reached other stations' realms.

Open, and only read: a peer that has reported dropped commits is not asked again, and no shorter log is imported meanwhile. If one member has only
the start of the lost commits and another only the rest, their order decides whether the realm opens without a second recovery.

The dry run has no further case. The reducer checks the number, station and previous hash before the `rules_version`, so the commits that are
followed by hash alone still chain to the mirror's head. A recovery's tolerated fork can never be applied. A station that lists fewer commits makes
a gateway keep its realm, which it could already do by disconnecting.

| Changed test | Verdict |
|---|---|
| `recovery_takes_no_commit_of_a_conflicting_lineage`, `no_current_key_covers_a_transfer_that_a_conflicting_lineage_certified`, `dry_run_finds_no_duplicate_in_commits_that_the_mirror_applies_meanwhile` | Stricter: exact heads, the forged hash, and an empty report. |
| The shared setups of `2193557` and `0d2a207` | As strict. The recovered head is now read from the mirror alone. |
| `a_member_that_leaves_changes_only_its_group` | Weaker: a new member list hid whether a disconnection alone replaces a relay. It checks that again. |
| `slow_relays_are_replaced_by_fast_members_and_other_groups_stay` | As strict. The list's first six members are now all relays, and the former selection fails. Every tenth member gives the former mix, under the same assertions. |
| `reports_about_one_relay_leave_other_groups_unchanged` | As strict: an exact assignment, for a changed rule. |
| `start_relayed_realm` | As strict: the station has a second node, and the plan's shape is still awaited. |
| `interval_follows_the_round_trip_within_the_latency_budget` | As strict: exact values of a changed formula, with a case for the round trip, the budget and the floor. |

`fd7b847`, which lets the next station confirm a retired key's acceptance, lets no key take over a realm: the hash names the station that is asked, and a conflicting
key is still refused. But the question precedes the signature check, and each invented station id left a link that the transport dialed for ever. Only organizations in the
directory are now asked. `station_orders_no_transfer_that_a_retired_key_has_accepted` failed before, and also covers a denial in both directions. Open, and only read: a request of
many forged transfers is scanned again for up to 2 s, and can empty the cache of answers. An honest transfer is then refused, and must be submitted again.

## Sixth review: the libraries' sources

A sixth model that wrote none of the code read `7596593` beside the sources of the versions in `Cargo.lock`. The storage engine is the project's own,
so it was read against the semantics of Linux's fsync.

| Mismatch | Consequence | Fix | Test |
|---|---|---|---|
| openraft purges a log through a snapshot without truncating it, if the log is shorter. Its last entry can have a higher term than the snapshot's. The log compared the two by log id, term first. | The purge left a gap. The next start called the log damaged, and an uncommitted membership outranked the snapshot's. | Compare indexes. | `snapshot_replaces_a_shorter_log_of_a_higher_term` |
| After a failed fsync, Linux keeps the pages readable and marks them clean. A restarted node synced the mirror's tail and the floor file without writing them again. | A checkpoint or a floor could cover bytes that were only in the page cache. | Write them again, as the write-ahead log does. | `kept_tail_is_written_again_and_checkpointed_segments_are_not`, `loaded_floors_are_written_again` |
| A file system quota gives `EDQUOT`, which only the store treated like `ENOSPC`. | The replica stopped instead of waiting for space. | One predicate for both. | `exceeded_quota_fails_the_checkpoint_and_not_the_node` |
| A snapshot's receiver closed each file before it synced it. | A failed write-back can be forgotten with the inode, so a damaged snapshot could be installed. | The files stay open. | `incoming_file_is_synced_through_the_descriptor_that_wrote_it` |
| `object_store`'s local writes run on a blocking thread and outlive a dropped future. A timeout released the erasure's lock, and a tombstone never took it. | A late rename could restore erased bodies. | The write holds the lock until it ends. | `edit_that_times_out_excludes_other_writers_until_its_write_ends` |
| It lists a missing directory as empty. | An unmounted archive looked like one without objects. | An error. | `missing_directory_is_not_listed_as_empty` |
| `AWS_ENDPOINT_URL_S3` overrides `with_endpoint`. Single deletions use the bulk request, which some stores lack. | With platform credentials, history could go to another store than the configured one. Deletions could fail. | Set the overriding key, and turn bulk deletion off. | `s3_client_has_the_overriding_endpoint_and_deletes_single_objects` |
| It syncs no deletion, and an audit export did not sync its directory. | After a power loss, a removed object could return, and a reported export could be missing. | Sync the directory. | None: these paths have no injected power loss. |

The tests of the first three rows failed before their fixes. The others call functions that came with the fixes, and were not run without them.

| Library | Compared without findings |
|---|---|
| openraft 0.10.2 | Each method of the log storage and state machine traits; the startup helper; the order of flush callbacks; `save_committed` before a deferred apply; a snapshot that is newer than its metadata; a purge during replication; merging and cancelling in `stream_append`; `ForwardToLeader` against `LogEntryDiscarded`; membership changes and leadership transfer; the project's own ReadIndex. A crash between a snapshot's installation and its purge can make the node rejoin as damaged, which loses nothing. |
| rustls 0.23.49 | Both raw-key verifiers and the pinned certificate, disabled resumption, the plaintext limit, `close_notify`, truncated frames and the automatic key update. |
| `object_store` 0.14.3 | Retries of conditional puts, fsync of puts and multipart uploads, listings and ranges. |
| curve25519-dalek 5.1.1, ed25519-zebra 5.0.1 | Cofactor clearing, canonical keys, the range of `s`, digit recoding and limb bounds, and equal verdicts of batch and single verification in the IFMA, AVX2 and portable backends. |
| The store | Manifests, packs, erasure and exports: file sync, rename, directory sync, then removal. |
| `unsafe` | Every block in the signature and hash kernels, `sync_file_range` and the simulator. |

| Left | Reason |
|---|---|
| rustls accepts a peer that offers no ALPN protocol. | Every build offers one, and the peer must still pass the handshake. |
| `object_store` percent-encodes special characters of an S3 prefix. | All nodes agree, and a change would hide existing archives. |
| A range beyond the end of a truncated object reads as an unreachable store, not as damage. | Both are errors. |
| Some directories are created together with missing parents, of which only the last is synced. | ext4 and XFS commit those in the same transaction or an earlier one. |
