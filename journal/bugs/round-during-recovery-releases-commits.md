# An archive round during a recovery covered commits that returned later

**Found by** a model that compared archive rounds with [backups during a recovery](uncovered-commits-are-dropped.md).

**How it showed.** A member was down during a recovery, and then returned a post while the station's store failed. The member dropped it when it became full. After a second restore, the realm stayed closed.

**Cause.** A round during the recovery announced its cutoff time. Returned commits keep their earlier times, so that time covered them until the next successful round, although the archive lacked them.

**Fix.** The rule of backups. While the station is halted, recovers or has a closed realm, every node withdraws its archived time, and a round that begins then sets none. The station announces the archived commit count of each open realm instead. A round starts as soon as that state ends.

**Cost.** Until then, members keep all remaining commits of closed realms. A full member pauses the station's realms if it runs a released version, or beyond 4,096 announced realms. It also does if the store fails before the first round after the recovery.

**Test.** `recovery_archive/round_during_recovery_releases_commits`.
