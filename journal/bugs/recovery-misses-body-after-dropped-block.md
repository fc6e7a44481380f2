# A recovery missed a private body that a running member held

**Found by** a tester (a model), on real processes. Before the fix of `gone-body-blocks-recovery.md`, this recovery stalled instead.

**How it showed.** A member of a private circle had dropped older history, and held a newer private post. Another member, outside the circle, held every commit. `station recover` succeeded, and the post was `gone` at the station.

**Cause.** A report requests only the bodies of commits that are already imported. The first member could not return the commits, so it reported before their import. The station asked it again only if the realm opened after the recovery.

**Fix.** An import that leaves a body absent [makes the members report again](recovery-omits-former-station-bodies.md). A first fix repeated only the body requests, and only for awaited commits.

**Test.** `recovery_bodies/recovery_misses_body_after_dropped_block`.

**Cost.** That of the linked fix.

**The test's set-up.** It failed in 2 of 28 runs, because it gave the member 2 s to receive the post before it deleted the station's data. The member's mirror pauses while its budget is used up,
so the station could still have the only copy of the body. The case now waits until the member's files hold it.
