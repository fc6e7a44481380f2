# A replay under a disk budget stopped in a former station's tenure

**Found by** a model that tested the archive. A refill at a former station, and a join while the former station was offline, stopped at 80% of the budget for ever.

**Cause.** A mirror drops history only while its station can supply it, and took that station from the replayed head: the own or an absent organization.

**Fix.** When the disk is short and that station cannot supply, the node asks its siblings for the realm's last station, or sends an authority probe to the organizations that claim later commits.
That station then stands in until the replay reaches its commit, and is also a source of dropped blocks, which an old basis can need.

**Tests.** `transfer/joiner_stalls_without_former_station`, and `transfer/former_station_cannot_refill_mirror`, whose setup sometimes meets [another bug](full-follower-needs-snapshot.md).

**Cost.** Sibling channel 39. The probe's answer is unsigned. A search therefore starts only after a pulled page of genuine commits, and never in a recovery.
A dishonest organization can still make a node that is short of disk and catching up drop a realm whose station is absent.

**Not changed.** With `min_local_history` below 10 minutes, a station still refuses a basis whose ids it has released, and a mirror waits for a source. That setting chooses the budget over the basis window.
