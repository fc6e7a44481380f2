# A diverged member gave its lost commits the new commits' cursors

**Found by** `check faults --seed 810241 --duration 30`, as `P2 reused_token`, and by one of 60 simulations of `skipped_holder`.

**How it showed.** A station reopened a realm without a member that had later commits. When a node of that member started, one cursor named one event there and another at the station.

**Cause.** A starting node asks for the generations that 0.3.0 stored beside the log. The station also answered with those in its log, and the member stored them for its own branch.

**Fix.** The station leaves out a generation that begins at one of its own successions, if the caller decodes successions. A log that has any commit of that generation has the succession too.

**What remains,** by reading. A member with a node of e6fd68b1 is still told, and so is any member if the generation begins before its succession. A lagging node that has taken a hint keeps it when a sibling then sends it replaced commits.

**Test.** `generations/diverged_member_takes_new_tokens`.
