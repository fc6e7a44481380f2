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

## Open

- A redaction is not postponed by an export. If it erases a body between the reads of two chunks that the body
  spans, the copy has a present marker and a failing checksum. A replica repairs that by applying the redaction.
  A backup whose checkpoint precedes the redaction does not.

## Read without findings

| Area | Checked |
|---|---|
| Consensus, against the source of openraft 0.10.2 | Votes are durable before `save_vote` returns, and appended entries are readable at once. `save_committed` precedes apply, so the read index covers everything visible. A restarted leader needs a new election. `LogEntryDiscarded` maps to an unknown outcome. Checkpoints cover every purge. |
| Append streams | Followers answer in completion order, although `NetStreamAppend` requires request order. This is harmless in 0.10.2, whose `handle_response_stream` keeps the greatest acknowledgement. Check it again on an upgrade. |
| Signatures | Every `unsafe` block, limb bounds, digit recoding, decompression, the range of `s`, cofactor clearing and the batch coefficients, against the verification equation of ed25519-zebra 5.0.1 and the decompression of curve25519-dalek 5.1.1. |
| Transport, against rustls 0.23.49 | Proof of key possession, mandatory client authentication, the chain from TLS key to organization, disabled resumption, the dialer's check of its target, frame bounds and the channels restricted to siblings. |
| Operator routes | Token layers, the minimum token length, join tokens and file names in backups. |
| Confidentiality | Events, records, subscriptions, audit pages, proofs and explanations in the API; body filters in federation's history pages, body requests and fan-out. |

## Not covered

Merkle maps and mountain ranges, the reducer, most of the ledger, and most peer message handlers of the station and
federation were not read.
