# Labels, names and acceptances in a recovery

**Problem.** They are annotations in the station's replicated state, which only a backup held. A recovery reverted them silently, also with an archive: `invite bob@alpha` added the person who had lost that label, and `tail --all` omitted an accepted realm.

## Restoring

Annotation keys are hashes, so the ledger cannot list them. `Command::PutAnnotations` logs each batch of keys, a round writes new batches into its manifest, and a replicated count says how far that has come.
Grants keep their progress in memory and are all written again by each new leader. That would cost up to 200 MB per election for 100,000 display names of 2 KB, so I did not copy it.

Labels are logs of write-once keys, and a gap in one is harmful: a new change fills the gap, and the older changes behind it then override it. A gap arises from a skipped volume, or from a backup before the upgrade.

| Option | Result |
|---|---|
| Chain the batches by hash, and restore only a continuation | My first design. Any annotation that a rolled-back node writes before it halts forks the chain, and everything archived after the backup is then dropped |
| **Each annotation names its predecessor** | A gap costs only the rest of that one log |

## What may be outdated

Changes after the last round are lost in any case, and no other organization knows them, so the station cannot tell which labels are current.

| State | After a recovery |
|---|---|
| Labels | Neither shown nor resolved until they are set again or confirmed |
| Own display names | Neither shown nor sent, since a removed one would be disclosed again. Other organizations keep what they have |
| Others' display names | Restored. Their organizations send them again within 10 minutes |
| Acceptances | Only ever added, so a restored one is right. A pending realm from before the recovery ends a stream of all realms with `forbidden` |
| Enrolment codes | Unredeemed ones expire, as before |
| Names of grants and persons, stations that were mirrored | Write-once, so a restored value is right |

For a pending realm I rejected including it, since anyone can invite a person and so feed their agents. I also rejected a per-realm `progress` notice: clients save that realm's cursor, and a listed realm is included at the next request.
The invitation's time comes from an untrusted station. Backdating costs its victim one `person restored --confirm`, which is permanent for that recovery.

The logs of heads could prove that no annotation was lost, but only on machines that have not rebooted, which is not the usual disaster. I left that out.

Tests: `recovery/recovery_reverts_label` and `recovery_archive/archive_restores_labels`.
