# A joiner that is removed in a paused replay never resumes

**Found by** a model acting as tester. Caused by 9b210089: the case passes on 04353110.

**How it showed.** A joiner's replay of a transferred realm pauses for the new station's backup, and the owner removes the joiner. No backup ends the pause. The joiner stays at about 84% of its budget, and follows no other realm of the former station (B-8). Adding the realm to `denied_realms` ends it.

**Cause.** `list_own_coverage` sends a realm's entry only to its current organizations and to former stations. Without an entry, the coverage of a former tenure is empty, so the replay never reaches the removal.

**Fix.** A former member whose log has the last transfer gets the former station's entry that names the new one, and the new station's count up to its last visible commit. If it has seen a commit of the present tenure, the time applies too, since a station without an archive records only one count per tenure.

**Cost.** One more announced entry per such member and realm.

**What remains, by reading.** A member that was removed before the last transfer gets no entry, since that would disclose the transfer. If its replay is paused then, only `denied_realms` ends that.

**Test.** `recovery_archive/removed_joiner_stays_paused`.
