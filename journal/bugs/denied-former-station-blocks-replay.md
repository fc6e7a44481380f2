# A new disk or member could not mirror a realm whose former station is denied

**Found by** a model acting as tester: `transfer/denied_former_station_blocks_replay`.

**How it showed.** The documents recommend `denied_stations` for a station that is gone. A node that then replayed a realm which that station had once ordered answered `forbidden` for good, while its siblings served it.

**Cause.** The policy judged the station of the genesis and of each replayed head, not the present one.

**Fix.** A refusal for an excluded station no longer stops every source. If a sibling's log ends at an admitted station, or an admitted organization answers the authority probe, the node pulls from that source alone.
The refusal ends when the verified head names an admitted station. This also resumes a refused realm that is transferred later.

The recovery's exemption would have been shorter. It lifts the refusal for every source and reader, so one false claim would have made the node follow and serve a denied station's realm.

**Cost.** A dishonest admitted organization can make a node store such a realm, within the denied station's quotas. It is [not served](refused-realm-served-during-replay.md). One probe per announcement of a refused realm.

**What remains.** Reads get `forbidden` for the round trip of the probe. A follower resumes a realm only after the new station's first commit (`transfer/follower_resumes_denied_realm_late`). The commits of the denied tenure are not dropped
during the replay, so they must fit in the disk budget.

**Tests.** That case, and `transfer/denied_former_station_blocks_new_member`, in which the denied station's own realm stays refused and absent.
