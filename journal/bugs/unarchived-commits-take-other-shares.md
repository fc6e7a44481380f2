# One station's archive outage stalled other stations' realms at a full member

**Found by** a model acting as tester of [the member's pause](full-member-drops-unarchived-commits.md). The build before that change passes the case.

**How it showed.** A member with 128 MiB had paused a station whose store was unmounted. It then stopped after 15 of 50 MiB of another station's realm, although it could drop all of those.

**Cause.** Released bytes were credited to all stations in proportion to their growth. The paused station thus got credit for the other one's releases, and filled the room with commits that must stay. The other one kept a growth that it could never release.

Each restart of the member also forgot the shares, so the paused station took half of the remaining room again. After three, the other realm took nothing.

**Fix.** Growth since a station's archived time last advanced is credited last. A pause is stored with the archived time, and outlasts a restart until that advances or the use falls to 80%.

**What remains.** The other stations share the 5% of the budget that the paused one leaves, and their last `min_local_history` must fit in it. `disk/paused_station_leaves_no_room_for_history`, with a tenth of the budget, is expected to fail.

**Tests.** `disk/archive_outage_pauses_other_station`, `disk/restart_renews_share_of_paused_station`, and `unarchived_bytes_get_no_credit_for_the_releases_of_another_party`.
