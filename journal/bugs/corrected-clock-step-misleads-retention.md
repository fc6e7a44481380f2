# A corrected step of the clocks hid the next one, and postponed expiry

**Found by** a model acting as tester of [the measurement of steps](retention-trusts-stale-evidence.md).

| Case in `retention/` | How it showed | Cause | Fix |
|---|---|---|---|
| `step_after_correction_expires_early` | After +2 minutes, a correction and +28 minutes, a new message with a period of 20 minutes was gone | A renewal time in the future counted as a sibling's record of the second step | The part of a step after the last renewal is recorded |
| `corrected_step_postpones_expiry` | A step of 20 minutes that lasted 4 s postponed every expiry by 20 minutes | Only a correction beyond the validity truncated the gaps | A node that measures a backward step truncates them |

The backward step is measured on the clocks' own upper bound, because station time keeps a step once an event has committed. A first version used the bound with station time, and worked only on an idle station.
A node also keeps its expected time while that is within the bounds. Otherwise a sibling's restart beside a clock that is behind would look like a step.

**What remains.** A correction during a restart is not measured, and leaves the delay.
