# A sibling's proof of a former station's fork stopped a replaying node

**Found by** a model that reviewed the fix in [forked-transfer-is-unreported.md](forked-transfer-is-unreported.md), which caused it.

**Symptom.** A former station forked a transferred realm. A member's node with a new disk then reported the realm as `diverged`, and refused posts once it was the leader.

**Cause.** The proof was withheld from other organizations, but sent to siblings. A replaying sibling's mirror still names the former station as the current one.

**Fix.** That part is undone: siblings do not get the proof either.

**Test.** `forks/fork_proof_stops_replaying_sibling` (slow).

**Cost.** At the new station and at members, `doctor` warns of such a fork only on nodes that received the proof as leaders.

**Open at the time.** The former station itself still sends the proof to a leader whose mirror is within its tenure. `forks/fork_proof_stops_lagging_member` is expected to fail:
a member that was down during the transfer stays `diverged` after the new station returns.

No fix was implemented, and by reading none is small. When the proof arrives, the member cannot tell it from a fork without a transfer, so it must stop. To continue later it would have to pull a stopped realm, and to apply a transfer that a retired key has certified.
Such a transfer counts only with a confirmation under the former station's current key, which has lost it. That station could confirm a lost transfer once it has verified it, but a stolen key of the lost period could then take a reopened realm over, where it can now only stop it.

**Since then.** `forks/fork_proof_stops_lagging_member` passes, and is no longer expected to fail.
