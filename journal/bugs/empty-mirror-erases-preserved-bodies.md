# A node with an empty mirror erased the preserved bodies of a current realm

**Found by** a model that read [the previous fix](preserved-files-keep-transferred-bodies.md), and then reproduced on real processes.

**How it showed.** After a transfer, a node started without its mirror while the new station was down. It zeroed the realm's bodies in `preserved/`, although its organization was a member.

**Cause.** The absence of a membership in the mirror counted as a departure.

**Fix.** A departure needs evidence: a replicated record that the realm had no member at its release, or a mirror with the departure at or after the transfer.

**Cost.** One record per such release. A realm without a member that an earlier release has released keeps its preserved bodies until the operator deletes the files, for which `doctor` asks.

**Tests.** `damage/empty_mirror_erases_preserved_bodies`, and `damage/preserved_files_keep_transferred_bodies` for the erasure.
