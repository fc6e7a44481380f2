# A paused mirror followed neither a recovery nor a transfer

**Found by** a model acting as tester of the [scan of missed commits](paused-mirror-keeps-redacted-text.md).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `deletion/paused_mirror_keeps_lost_head` | After the station's recovery, the mirror served a lost head and erased nothing more. Its clients got `unknown_basis` | The scanned head outlived the key that had certified it | The scan returns to the start of the tenure when that key is retired |
| `deletion/paused_mirror_writes_to_former_station` | After a transfer, its clients' events stayed `unknown` | They went to the station of the stored head | The scanned head's station gets them, and its announcements count |

**Cost.** A key rotation also repeats the scan of that station's paused realms.

## After a restart

A second model, testing that fix, found that its new scan also made the head go back, and repeated two open leads.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `reads/paused_mirror_head_goes_back`, `reads/paused_mirror_head_after_rotation` | The node served commit 6 after commit 11, after its restart and after each rotation of the station's key | The scanned head was only in memory, and in no floor | A second floor per realm, in the same file, which needs no new space on a full disk. Bit 63 of the count marks its records |
| `deletion/paused_mirror_forgets_transfer` | After a restart, its clients' events stayed `unknown` if the former station had rotated its key or was down | The new scan asked only the former station, and took only a current key | The mirror saves the next station and scans there too. A confirmed transfer covers a retired key's page |

Raising the ordinary floor was no option: the node cannot return those commits to a recovery, so the realm could stay unreadable, and every list of realms would be incomplete during a pause.
The second floor falls to the head that the station reports, which `reads/paused_mirror_head_returns` tests.

**Cost.** One sync per served head. After a restart, the realm is unreadable at that node for about 12 s, and for as long as its station is down. An earlier release would read the second floor as an unreachable one.

## A distant transfer

**Found by** reading: `deletion/paused_mirror_misses_distant_transfer`. If a page of 1 MiB did not reach the transfer, the scan passed it only while the former station's key was current.
It now hashes later pages until a current key or a confirmed transfer proves them, keeps each page's last hash, and reads them again to carry them out. That doubles their download, and ends at 16,384 pages.
