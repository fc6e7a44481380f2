# Erasing bodies from append-only files

## Problem

Redacted bodies must leave the files within a stated time, and retention must return space while the node runs. All realms share the same
segments, and commit records refer to bodies and to dictionary values by location, so nothing can move.

## Options

Only the chosen option was built. The figures for the others are arithmetic.

| Option | Assessment |
|---|---|
| Rewrite each segment that holds a redacted body | The consortium workload redacts 1% of events, so every 64 MiB segment would be rewritten, many of them repeatedly |
| Encrypt each body and delete its key | The key table needs the same in-place erasure, and each read pays for decryption |
| Delete from a key-value engine | The bytes stay in old files or pages until a compaction that has no deadline |
| **Keep bodies in their own logs and zero them in place** | One write and one hole punch per body, and two fsyncs per touched segment per pass |

Message bodies and state bodies have separate logs, so retention is a prefix deletion that never has to relocate a live record value.
The cost is that superseded record values never expire.

Retention is off by default, because it destroys data that a later member may need. Ages use the node's clock at checkpoints. Commit timestamps were
rejected: one foreign station with a timestamp in the far future would block the prefix for every realm.

## Mistakes

- The first version marked an erased body with a zero byte, so that hole punching alone was an erasure. A block zeroed by a failing disk would
  then have read as "unavailable" instead of as corruption. The marker is now nonzero and is synced before the content is zeroed.
- That change made it unsafe to punch a dropped realm's bodies at once: a governed ledger can roll back to before the drop. They now wait for a checkpoint.
- Keying redactions by the post's event id alone would let any writer erase any post, since the reducer accepts a reference that names the wrong
  author. Each stored post carries a 4-byte fingerprint of its author under the store's secret seed, which avoids loading evidence during a redaction.
- An export shares the live files. A backup could copy a body's marker, then the erasure ran, and the rest of the body was copied as zeros.
  Snapshot transfers had the same race, and discarding a dropped realm's bodies damaged any older export. Reading the straddled body ahead for the
  export would have kept the erasure deadline, but covers neither the concurrent chunk reads of a snapshot transfer nor discarding. All zeroing now
  waits for the file lock that already postponed retention. The marker is written before that check, so an export that opens later sees it.

## Scrub

The ledger's corruption handler discards the replica, and the first plan sent a scrub's findings there. But replicas restored from one backup or
snapshot have the same bytes: one bad body, which nobody would have read, would then empty a whole station. A scrub only reports.
