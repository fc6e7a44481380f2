# Queues misjudged holds and claims

**Found by** models acting as testers. The last two rows come from a model's review of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One node's wrong clock hid free tasks, and listed running ones as dead | The node compared holds with its own clock | It uses a sample of the station's time that is at most 1 s old, and a monotonic clock for proposals. Clippy keeps the wall clock out of `realmlog-api` | `records/slow_node_clock_withholds_tasks`, `records/fast_node_clock_shows_held_tasks` |
| A lagging member listed an extended task as dead | It compared an old hold with the present time | The route takes the time, and then waits for the station's head | `records/lagging_mirror_lists_running_task_as_dead` |
| After one lost response, a queue with a free task was empty | The node withheld its proposal from the retry | An empty page waits until the proposals from before its request are claimed or have ended | `records/lost_proposal_reports_empty_queue` |
| `claim_record` took a task that the same credential held | A claim changes no version, and a holder may write | The station refuses a put with a hold while a claim's hold runs, from state machine version 7 on. Members do not check that, so old logs stay valid | `records/record_claim_takes_held_task` |
| A claim that a recovery had lost released the next claim | Both had the same version and attempt | A claim also names its commit, which the client checks against the generation | `generations/lost_claim_releases_later_claim`, `sdk/behaviour/test_lost_history.py` |
| An offboarding restarted a task, under the leaver's name | It ended the hold with a put | It uses `task.release` | `offboarding/offboarding_restarts_claimed_task` |
| A cancelled MCP call claimed a task | Every call that can write ran to its end | The wait ends, and a claim that the cancellation overtakes is released | `mcp/mcp_cancelled_wait_claims_task` |
| A hold of exactly the maximum was refused | Clients ignored a clock that was up to 1 s ahead | They correct any lead that the measurement proves | `records/maximum_hold_refuses_equal_hold` |
| A queue that had been idle needed the archive | Only a mirror restarted an index behind its local history | A station does too | `records/idle_queue_needs_archive` |
| A worker that lost every claim never ended | Only an empty page checked the timeout | From the third loss in a row it pauses and waits for the station's head, until the retry timeout | `sdk/behaviour/cases/tasks.toml` |
| `retry_task` replaced a running task | Only the command and MCP looked at the hold | The SDKs read it at the station's head first | The same |

**Rejected.** Having `claim_record` read the record again: it leaves the race, and costs every claim a request.

An extension that commits between the read and the put of `retry_task` is [kept by the station](../checked-commits.md).

**Cost.** A node asks each station for its time once per second while workers claim, and listing dead tasks needs the station. A worker with `timeout` 0 can wait 1 s for another's proposal. A worker cannot put its own claimed task with a hold. The claim of an agent that cannot be renewed stays until its hold ends, and the offboarding reports it.
