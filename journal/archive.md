# The archive and the release of local history

## Problem

A station's nodes must stay within a disk budget while its realms grow without end. The three replicas' segment files differ, since each node
checkpoints and compacts by itself. A commit must never wait for a store that is slow or absent, and erasure must reach every copy.

## Volumes of commits, not copies of segments

Uploading sealed segment files was the first plan. It gives three copies, or one copy that only its writer's index can address, and a snapshot would have to
translate locations. So the leader writes commits, realm by realm, in a format of their own, and the catalog of volumes goes through Raft. That costs a second
encoder and one more read of the ledger. In return one copy serves all replicas, a join reads one realm's blocks in order, and a backup of any age has a
catalog that is still true.

A catalog entry proves only that the leader saw the objects. A node with a wrong path in `node.toml` would release history that it can never read, so each node
finds the objects itself before it releases anything.

## The index is in the archive too

A local index of released events costs up to 28 bytes per event, which outgrows any budget in the end. Releasing a span therefore removes its index entries, and volumes carry hashed indexes.
Merging those as the local store does would delete objects that an older backup's catalog names. Instead every 16th volume's index also covers the last 16, and so on for four levels.
Nothing is deleted, a lookup reads about 30 pages in parallel, and each key is stored up to five times.

## What stays local

The state machine reads nothing that can be released. It needs realm states, evidence, the control realm, and the ids in the basis window. Releasing a span copies such
records to a pack, at unchanged locations, so no index entry or state is rewritten.

| Wrong guess | What happened | Change |
|---|---|---|
| A short `min_local_history` may simply refuse older bases | SDKs use bases of up to a minute, and their retries ended as `unknown` | Packs keep a stub per event of the basis window, and shed them beyond an eighth of the budget |
| What stays is about 1% of what is written | The first `bench disk` filled 96 MiB in 187 s. Mirror packs kept 14%: current record values, and whole chunks for the sake of a redaction | Packs are swept again, and a redaction leaves a stub. The benchmark scales the number of record keys with the budget |

Evidence and control records are still never released. They bound how long a budget lasts: see the sizing guide in `docs/archive.md`.

## Erasure in place

Bodies are in objects of their own, and an erased one is overwritten with zeros under a conditional write. Lengths and offsets stay, so catalogs and indexes of every age remain valid,
which a rewritten, smaller volume would break. Retention first deleted the object of message bodies. The fault check (simulated seed 35) then restored a backup whose
catalog still listed it, and found the archive damaged. An authenticated tombstone now takes the object's place. MinIO keeps a replaced object in its trash for some minutes, which the first erasure test found.

Erasure first verified only the block of the erased body, and wrote the whole object back. A store that flipped bits in its responses for 7 s thereby destroyed
the only copy. The whole volume is now verified before the write.

## What independent runs found

| Fault | Change |
|---|---|
| A full station could not commit the version that archives | That command has high priority |
| Proofs and batches of redactions were repeated without waiting, and never ended once they needed more than the cache | A proof waits on its thread. A redaction's target has a cache of its own, and its request is deferred |
| A recovery replays a realm from commit 0 into the mirror, which kept all of it | The mirror may drop what the governed ledger has |
| A former leader finished its upload after the cleanup, so redacted bodies stayed | The cleanup covers the last 1,000 volumes or more |
| After a transfer away, a restored backup listed only erased bodies and called them gone | While a realm is unsettled they count as in transit. A realm that has come back is released and imported again. The erased body of commit 0 marks such a realm |
| A failed upload stayed when nothing was archived after it | An empty volume takes its number. Deleting it directly could hit the upload of a newer leader |

Not solved: a restore cannot adopt the volumes written after its backup. Their keys are only in the lost catalog, and applying their commits needs evidence, which volumes do not hold.
Adopting them needs a certificate per block and the own evidence in each volume, and the own revocation log rebuilt from that. It must also choose between the volumes of two lost histories,
where a wrong choice forks the realm. Until then `archive verify` names such commits and never removes their volumes.

## No metadata address by default

Without a key, `object_store` asks the instance metadata service for one. A node should contact no address that its operator has not named, so a table without a key is an error,
unless it has `use_platform_credentials = true`. No test enables that setting, so it is untested beyond parsing.
