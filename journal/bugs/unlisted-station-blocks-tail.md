# `tail --all` waited for a station outside `allowed_stations`

**Found by** a model that reviewed the unreleased fix of [tail-replays-unknown-realm.md](tail-replays-unknown-realm.md).

**How it showed.** A node had lost its floors, and an earlier partner that `allowed_stations` omits was down. The stream failed with "no node can list all realms yet".

**Cause.** The wait excepted only `denied_stations`, although the node mirrors no realm of an unlisted station either.

**Fix.** The wait and the mirror share `MirrorPolicy::find_station_exclusion`. A station whose realms the organization has all left is still awaited, since the node cannot know that it has no other realm there.

**Test.** `reads/unlisted_station_blocks_tail`.

**Cost.** None.
