# A closed realm had different tokens at different nodes

**Found by** a model that ran SDK clients through recoveries and compared all nodes' logs. The test is `generations/closed_realm_has_two_generations`.

**How it showed.** A realm got a generation, took commits and was closed. After a second recovery, its station gave those commits other cursors than its members did. A member's node that had asked the station refused its sibling's cursors with `invalid_cursor`.

**Cause.** Each recovery schedules a succession with a new offset for a realm that had a generation, and the station uses it at once. Only the next commit carries it to the members, and a closed realm has none. A hint replaces the generation in the memory of one node.

**Fix.** A closed realm reuses no commit number, so a recovery schedules no succession for one whose log has a generation. Without one, the schedule changes no token of a commit, and still covers a generation that 0.3.0 had stored.
