# Content took a follower past its disk budget

**Found by** CI under load: in `fast_writer_is_refused_before_any_replica_exceeds_the_budget`, a former leader reached 35,393,536 of 33,554,432 bytes.

**Cause.** There were two. The logs do not show which one that run hit.

- Since a7d3db76, a follower took every entry while no quorum had room, on the assumption that the leader then proposes no content. But the content that fills the quorum is still in flight then, and so is a follower's backlog.
- The leader counted a proposal's room in the state machine only from its append, and its room in the log only from its write. Proposals in between were all admitted against the same room.

**Fix.** The leader reserves both from the admission on. It marks every proposal other than content in the top bit of its id, which released nodes store and forward but never set.
Without a writable quorum, a follower takes marked entries at any use, and others up to 99%, as released nodes do.
Beyond that it takes content only after 4 s without a commit, if the content is uncommitted or the other voters are no quorum. Otherwise the content would block the erasures behind it.

**Rejected.** A follower that takes only uncommitted entries: a standby gets erasures after their commit, so it would miss them. A new message: it needs a protocol version, and a new leader does not know the priorities of earlier entries.

**Tests.** `content_limits` in the consensus crate's `replication` tests.

**Cost.** A follower that has no room for earlier content gets no later erasure until it has room or has rejoined, as when the others have room. If its sibling then fails, commits wait at least 4 s longer.

**Open.** Such a follower refuses its backlog if it reaches its sibling and the leader does not. Commits then wait until that link returns or the leader changes: `disk/full_follower_waits_for_cut_link`. If the sibling stops, one redaction takes a follower with a budget of 16 MiB to 35 MiB: `disk/backlog_exceeds_follower_budget`. Both are expected to fail.
