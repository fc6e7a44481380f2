# A station with a retired key confirmed commits at used positions

**Found by** a model acting as tester, while it examined a [replaced station](replaced-station-erases-live-archive.md).

**How it showed.** A station that was rolled back over a key rotation, or that ran again after a recovery had replaced it, confirmed commits without end, although its partners were reachable. No partner would ever accept them.

**Cause.** A peer exposes a rollback over a session, and refuses a session to a retired key. The refusal was only text.

**Fix.** The refusal is followed by the later key's `StationIdentity`. The dialer verifies it from the genesis, and signs nothing while it lacks that key. A sibling's rotation is exempt, which the own directory entry shows.
Earlier releases close the connection before that message, or send none, so the handshake needs no new version.

| Option | Why not |
|---|---|
| Halt the station | A node announces a key before it commits. If that node is cut off from its siblings, a plain rotation would then need a recovery |
| Exempt every key that the own entry has | A frozen station learned its successor's entry when it resumed, and went on. The entry must also list this node's address |
| Send the directory entry | It would give a thief of the retired key the new addresses |

**Tests.** `recovery/retired_station_confirms_commits` and `recovery/resumed_station_confirms_commits`.

**Cost.** If the only holder of a new key reaches a partner and no sibling, the station signs nothing until a key is installed. Its partners refused it already.
[A later fix](replaced-station-serves-clients.md) made the knowledge durable, and stopped the reads.
