# A recovery missed a private body that a running member held

**Found by** a tester (a model), on real processes. Before the fix of `bug-gone-body-blocks-recovery.md`, this recovery stalled instead.

**How it showed.** A member of a private circle had dropped older history, and held a newer private post. Another member, outside the circle, held every commit. `station recover` succeeded, and the post was `gone` at the station.

**Cause.** A report requests only the bodies of commits that are already imported. The first member could not return the commits, so it reported before their import. The station asked it again only if the realm opened after the recovery.

**Fix.** After an import of awaited commits, the station repeats the body requests to the members that have reported. It does so before the importing report counts, and before it removes the realm's replicated mark, so a new leader repeats the step. A member that fails counts as unreported again, so the operator can skip it.

**Test.** `archive/recovery_misses_body_after_dropped_block`.

**Cost.** Further searches for absent bodies, only in realms whose lost commits a member had dropped. No change of format or protocol.
