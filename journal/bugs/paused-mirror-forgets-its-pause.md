# A node without room served its stored state whenever it had lost track of its pause

**Found by** models acting as testers of [paused realms](paused-mirror-keeps-redacted-text.md), and the restart by reading.

**Cause.** The pause was a timer in memory that only some messages started, and each route decided by itself whether to heed it.

**Rule.** A node that lacks room for a realm and knows of a later commit does not serve its stored state.

| Case | How it showed | Fix |
|---|---|---|
| `deletion/full_mirror_ignores_next_station`, `deletion/full_follower_misses_transfer` | [A missed transfer](full-mirror-ignores-next-station.md) | One function takes every claim. A member's pauses the realm, an outsider's needs a certified page, and every claimant is a source. This replaces the saved transfer |
| `deletion/leader_change_ends_pause_of_full_member` | While leaders changed, redacted bodies were served for up to 36 s. A gateway told its siblings only after its own 10 s and a scan, and each then waited 10 s more | The gateway announces a refusal in its next round. Each sibling counts its own delay, which ends with the gateway's |
| `deletion/restart_ends_pause_of_full_mirror` | After a restart, a removed person read the realm: for 10 s, or for as long as the station was down | Every scanned head is a durable floor, not only a served one. A head that is awaited after a start has no delay |
| `reads/paused_mirror_describes_stored_state` | A realm's view, the lists and the circles had the stored head. A removed person read them, and circles failed with any later `min_commit`, so the CLI needed a circle's id | `RealmSource::open` refuses a paused realm, after the read's waits. The views that signing needs get the scanned head and its changes |
| `deletion/paused_mirror_ignores_new_admin` | A redaction by an admin who was appointed in the pause erased nothing | A verified appointment by an entitled signer counts, unless the stored log has that event, so that a station cannot replay one |
| `deletion/paused_mirror_misses_close` | Redactions after a missed close erased nothing | The scan goes on with the station's list |
| `peers/forged_redaction_erases_paused_mirror` | A redaction past its `not_after` took effect | Such entries are skipped |

The first version of this fix let a full gateway pause a quarantined realm for good, also at siblings with room. Such a realm is now neither scanned nor announced: `full_gateway_does_not_pause_a_quarantined_realm_at_its_sibling`.

**Rejected.**

| Option | Why |
|---|---|
| No delay | A mirror that drops history refuses commits for a moment under ordinary load, which would close its streams |
| Pause only on a certified page | Under a retired key, or with no reachable source, there is none. A member's false claim gains little, since it could cause a commit |
| Replicate the pause in Raft | The nodes' disks differ, and a full station may take no entry |

**Cost.** One floor sync per scanned page. After a restart, a realm that was paused is unreadable at that node, also with room, until a source has supplied those commits or the operator runs `accept-state`. Lists are incomplete while the node has neither read nor stored them again.
A person whose circles a missed commit has changed gets no list of circles, and names a circle other than the root by its id. The scan fetches the evidence of more kinds of entries, and polls a closed realm's station every 2 s.
If the announced commit never arrives, a sibling with room stays paused until the realm's next commit or its own restart. `RefusedHead` replaces the unreleased `Heads { Refused }`.

## Open

| Case | Why, and the likely fix |
|---|---|
| `deletion/recovery_loses_redaction_of_paused_mirror` | The mirror has no commit to return. It would have to keep the signed redaction, and the station to accept one with a lost basis outside the log, as it does for closed realms |
| `deletion/paused_mirror_cannot_redact_missed_post` | The CLI needs the event's circle and author. The node would have to look the header up at the station, and judge the reader's right to it |
| `deletion/paused_mirror_cannot_name_circle` | The list could show missed role changes and removals. A circle that was joined in the pause needs its name, which is in a body |
| `peers/paused_mirror_ignores_unknown_basis` | The check needs the digests of the last 10 minutes of missed commits, in bounded memory |
