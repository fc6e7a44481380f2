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
