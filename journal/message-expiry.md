# One expiry time per message

**Problem.** A ledger counted a message's age from its own storage of the body. Every copy restarted it: a transfer, a recovery, a member's replay. The archive counted from the commit instead.
Three fixes that patched single imports had [lost](bugs/inherited-ages-lose-messages.md) [messages](bugs/recovery-expires-messages-early.md), because the time at which retention was turned on existed only as age marks on the lost disk.

**Rule.** A message expires one period after the later of its commit and the start of retention. The ledger, the archive, dropped history and imports all ask `RetentionPolicy::compute_cutoff`.

## The start

It is a log of annotations, so backups and the archive hold it, and nodes of 0.3.0 replicate it unchanged. Each record lists the nodes that set a period. The start resets only once none does, so a rolling change or one misconfigured node does not extend anything.
The first record takes the oldest age mark, so the upgrade grants no new period. A full station cannot store a record, and uses it from memory meanwhile.

The same record fixes joined nodes, which kept deleting by their copied `default_message_retention` after the setting was removed or lengthened where the operator had written it.

## Erasure

Reads hide a message at its time. The message log still drops a prefix by storage age, which is never early and costs one file deletion. Bodies that were stored late need single erasures.

| How to find them | Result |
|---|---|
| Replicate erasure commands | Tried in 0.3.0: it erased on nodes without retention |
| Scan the record log as it grows | Decodes every event once more, on the main path's cores, and again after each restart |
| **Per realm, go back from the last expired commit until one has left with a prefix** | An ordinary realm costs a binary search and one commit per pass. It needs no stored state |

That scan runs a twelfth of the period behind, and age marks now have a twentieth, so that ordinary bodies leave with a prefix first.
A scrub must not take such an erasure for damage. A new marker byte would say so itself, but a sibling of 0.3.0 would refuse the snapshot. The record keeps the shortest period ever set instead, which explains the erasure on any sibling.

## Transfers

I first designed a grace period per realm after a transfer to a shorter retention, so that a full former station could fetch its messages again. That made three expiry times, one of which depended on an unsigned announcement, and the archive could not follow it.
Now the accepting operator confirms, and the former station does not delete bodies that it cannot fetch again.

That second half was first a prediction: a full former station deleted its copy unless the announced retention would expire a message within a day. It lost messages when the period had been lengthened (`lengthened_retention_loses_kept_messages`),
and by reading when it was unknown, was shortened later, or the fetch took longer. The release also did not check the mirror for bodies, which an oversized run omits.

| Option | Result |
|---|---|
| Ask the new station at the release | Still a prediction: its operator can shorten the period afterwards |
| The new station holds the bodies until they are fetched | Extends their expiry |
| Let the second copy exceed `disk_budget` | Breaks the budget, and refuses other realms' writes meanwhile |
| Move the bodies piece by piece | Would also end the stall. Not built: each node must erase its replicated copy separately, which scrubs, snapshots and backups must accept. Reads of the governed copy must not report those bodies as `gone`, and a realm that returns before the release must not reuse it |
| Delete first if the new station confirms that it has never had retention | Built in 6335f434 and reverted. It deletes the only other copy on a peer's unverified word, and loses messages if that station is then lost, turns retention on or transfers the realm on |
| **Never delete first, and copy missing bodies from the governed ledger before the release** | No prediction. A full former station now stalls whatever the retention (`full_former_station`), where it used to fetch the realm again |

A transfer to a longer retention lets the new station keep what it could already keep as a member. It gets no message that had expired.

## Recoveries and upgrades

An independent test found three early expiries.

| Trigger | Remedy |
|---|---|
| The period was lengthened after the backup, and the recovery keeps only joined nodes | Each node saves the last record in `identity/`, and publishes it if it is later than the restored one. A grace period for joined nodes would instead have been late after every such recovery |
| Retention was turned off and on after the backup, and the archive is slow to read | The restored record counts only once the archive is read. Applying it within the next poll let a member's expired body into the archive, so the recovery waits for the policy |
| Retention was turned off under 0.3.0. Its age marks gave a later setting the old start, and joined nodes turned it on again | A node without a setting whose files show retention writes a record that turns it off |

## What remained

The start and the recoveries above still expired messages early. [One replicated period and start](station-retention.md) replaced them.
