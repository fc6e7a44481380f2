# A full station refused a removal behind a post

- **Found by** a tester, a model: `disk/full_station_refuses_batched_removal` and `disk/used_share_refuses_batched_removal`.
- **How it showed.** Every attempt of a request with a post and a removal got `storage_unavailable`, and the member kept reading.
- **Cause.** A request keeps its order, so the removal was refused with the post.
- **Fix.** A valid removal of another person or organization overtakes the refused events. The first answer is `unknown` for all of them, so the client repeats them together.
  The repetition gets the removal's receipt, and the earlier events are refused as overtaken, whether or not the disk has room by then.
  The leader does this only at state-machine level 7, since an earlier one would commit the post behind the removal.
- **Rejected.** [Committing the post too](content-in-erasure-room.md) used up the room of erasures. A receipt in the first answer lets a client repeat the post alone.
  A leave does not overtake: its signer could never repeat the refused events, such as a redaction or a successor's role.
- **Tests.** Both cases, `disk/overtaken_post_commits_behind_removal` and `full_station_commits_a_removal_behind_large_posts`.
- **Cost.** The overtaken events must be signed again. A request with a removal behind content costs one search of the log.
- **Limit.** A batch that an SDK or the node divides into several requests still waits for its first part.

## Open: a removal in a later part

`disk/removal_waits_behind_divided_request`. Sending the removal is easy. The repetition is not: if the disk has room by then, its first part holds only posts, and the leader searches only the events of one part. These designs were checked against the code, and none was built:

| Design | Obstacle |
|---|---|
| Append the removal to every part | With room, it commits behind the first part, and the valid posts of the others are refused |
| Do not divide while the station is full | The repetition is divided once there is room, and a member does not know the station's disk |
| The dividing node searches its ledger for the removal before each part | A mirror lags, and the removal of an attempt that has timed out can still be in flight. Only the leader's `UndecidedEvents` knows that |
| Append a copy with an invalid body, which becomes a lookup | A member refuses it before forwarding, and `UndecidedEvents` registers only overtakable entries, so the race remains |
| Give each part the keys of the later removals of its realms | It should work. The leader adds them to `OrderedBatch::events`, and registers removals as undecided too. It needs a field in the follower's submission and in the V4 forwarding message, and a part may be passed only if its answer says that the station has used the keys |
