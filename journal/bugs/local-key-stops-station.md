# A key on one follower stopped the station

**Found by** a model acting as tester: `operations/local_key_on_follower_stops_station`.

**How it showed.** Within a minute of `install-key --local` on one follower of three, no post committed.

**Cause.** Partners refused the leader's key and accepted the follower's, so the leader took its links for impaired and handed over. The follower committed its key, which disconnected both siblings.

**Fix.** A leader does not hand over for an impairment while the directory has a later key than its own.

**Cost.** Partners refuse the leader until it has the key, and `doctor` says so.

**What remains.** If the leader fails or stops meanwhile, that follower can be elected, and the station waits until a second node has the key (`operations/elected_follower_with_local_key_stops_station`).
Committing only a key that a majority has would close that. It was not built: it needs a new query of the siblings, which released ones do not answer, and would let a thief's node delay the rotation that evicts it.
