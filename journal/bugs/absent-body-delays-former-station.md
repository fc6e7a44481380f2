# A former station's recovery waited about 21 s for each node of the new station

**Found by** a model that ran clients through simultaneous recoveries. The test is `recovery_transfer/absent_body_delays_former_station`.

**How it showed.** `station recover` failed after 60 s and named a healthy node as unreported. The recovery ended by itself after 64 s.

**Cause,** by debug logs, the code and variants of the test. The realm had left since the backup, and the copy in the mirror lacked a body. The new station had recovered too and had no certificate in the first requested page, so it extended that page into its own tenure and became the authority for the body. `copy_lost_commits` then asked each of its nodes to deny the body. A denial counts only once the mirror has that node's head, and the mirror refuses those commits until the recovery has every report. So each attempt ran into its timeouts, once for each reporting node, and its failure was ignored. Without the new station's own recovery, or with a history of fewer than 32 commits, the page ends at the transfer and nothing waits.

**Fix.** `copy_lost_commits` only fetches the bodies that the reporting node holds. The import still asks every reported node for absent bodies, a takeover still needs the former station's denial, and the realm's background repair marks bodies as gone. In the load that showed it, the recovery took about 2 s.

**Cost.** None known.
