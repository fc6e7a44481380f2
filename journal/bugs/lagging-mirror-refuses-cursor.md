# A lagging mirror called a valid cursor lost

**Found by** a model acting as tester: `reads/lagging_mirror_refuses_valid_cursor`.

**How it showed.** In a realm with a generation, a node that was 502,000 commits behind answered a valid cursor with the permanent `invalid_cursor`.

**Cause.** A token 500,000 commits beyond the head counts as one of another generation, and a mirror measured that from its own head.

**Fix.** A mirror then asks the station for its head and measures from that. If the station does not answer, the error is the retryable `replica_behind`.

**Cost.** While the station is unreachable, a lost token with a higher offset also gets `replica_behind` at a member.

**Test.** `lost_history::token_far_beyond_a_mirror_is_final_only_if_the_station_lacks_it_too`, and the case.
