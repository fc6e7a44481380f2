# Two stations confirmed commits of one realm

**Found by** a model acting as tester.

**Symptom.** A skipped organization had taken a realm over after the backup, and `station recover --reopen-all` opened it. After that organization's report, both stations went on confirming commits.

**Cause.** A fork stopped only the member that held the lost commits. A new station cannot stop, because it receives the same messages from a dishonest former station.

**Fix.** The recovered station stops instead. If a conflicting report ends in a transfer under a key that can have signed lost commits, it replays that log in memory from its genesis.
The log must be valid and include the last commit that the recovery kept. The station then replicates a mark, refuses the realm's events with `diverged`, and keeps serving reads.

**Cost.** One download of the log before that report counts. The stop is permanent, and also refuses redactions, as in any diverged realm.
A skipped organization with both an owner's key and a station key of the lost period can cause it. In a timely report, the same keys could transfer the realm.

**Tests.** `forks/forked_transfer_has_two_stations`, `lost_transfer_stops_a_reopened_realm`, and the three `transfer_*_stops_no_realm` tests of forged reports.

**A second fix.** A tester (a model) recovered again, from a backup between the reopening and the report. A station that did not sign yet compared no hashes, so the stop was lost (`recovery_transfer/recovery_undoes_lost_transfer_stop`). It now compares them in the realms that an earlier recovery has reopened.
It [sends the proof](second-recovery-hides-fork.md) once it signs.

**What remains.** Until the report, the station cannot know of the transfer, which is the risk of `--reopen-all`. If it has meanwhile transferred its own history to a third station, that one continues.

**An unknown successor.** A recovery cannot ask an organization that its restored directory lacks. If that one had taken the realm over, nobody even reported the fork. The recovered station now compares its log with that of a station which lists the realm, and both warn (`forks/unknown_successor_is_unreported`).

**A third fix.** It did not stop, because the same check outside a recovery would let a retired station key and a revoked owner's key stop a realm at any later time. The end of a recovery now records who has reported.
An organization that is not among them, and that the consortium had admitted before the recovery, counts like a skipped one: when it connects, the station asks for its heads and verifies their lost transfers. The transfer must be absent from the own log, and certified by a key of the lost period.
No conflicting commit is needed. The tests are `forks/unknown_successor_has_two_stations` and `forks/unknown_successor_takes_idle_realm`.

Such an organization keeps that power until the next recovery. Both stations confirm commits until it connects, which nothing can prevent, since the recovered station does not know that it exists (`forks/unknown_successor_forks_until_it_connects`).
The station only warns if the consortium has renamed or readmitted that organization since the recovery, or if a further recovery has missed it too.
