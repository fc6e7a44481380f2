# A diverged member gave its lost commits the new commits' cursors

**Found by** `check faults --seed 810241 --duration 30`, as `P2 reused_token`, and by one of 60 simulations of `skipped_holder`.

**How it showed.** A station reopened a realm without a member that had later commits. When a node of that member started, one cursor named one event there and another at the station.

**Cause.** A starting node asks for the generations that 0.3.0 stored beside the log. The station also answered with those in its log, and the member stored them for its own branch.

**Fix.** The station leaves out a generation that begins at one of its own successions, if the caller decodes successions. A log that has any commit of that generation has the succession too.

**What remains.** Each of these cases in `generations/` is expected to fail.

| Case | Cause |
|---|---|
| `diverged_released_member_takes_new_tokens` | A member with a node of e6fd68b1 is still told |
| `early_generation_renames_diverged_commits` | So is any member if the generation begins before its succession, as when the source of imported commits is down at the `--reopen` |
| `lagging_node_keeps_hint_on_replaced_commits` | A lagging node keeps its hint when a sibling then sends it replaced commits. It takes the hint also while it has no majority and refuses the read |

**Test.** `generations/diverged_member_takes_new_tokens`.
