# A paused mirror followed neither a recovery nor a transfer

**Found by** a model acting as tester of the [scan of missed commits](paused-mirror-keeps-redacted-text.md).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `deletion/paused_mirror_keeps_lost_head` | After the station's recovery, the mirror served a lost head and erased nothing more. Its clients got `unknown_basis` | The scanned head outlived the key that had certified it | The scan returns to the start of the tenure when that key is retired |
| `deletion/paused_mirror_writes_to_former_station` | After a transfer, its clients' events stayed `unknown` | They went to the station of the stored head | The scanned head's station gets them, and its announcements count |

**Cost.** A key rotation also repeats the scan of that station's paused realms.

## Open

**`reads/paused_mirror_head_goes_back`.** The scanned head is only in memory and in no read floor, so after a restart the node answers with its stored head, which is older.
A floor at the scanned head, or a stored mark of the pause, would refuse those reads. It would also make the realm unreadable at that node for good if the station is then lost, since the node never stored the commits up to that floor.
A fix needs a way to lift it, as `station accept-state` is for a lost disk.

Without a case, by reading: a restart loses a scanned transfer too, and the new scan passes it only while the former station serves it under a current key.
A redaction that only a paused mirror has read is lost in the station's recovery, after which that mirror alone reports the body as redacted.
