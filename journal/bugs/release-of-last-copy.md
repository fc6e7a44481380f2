# Nodes released history whose archived copy was lost

**Found by** a model acting as tester: `transfer/release_after_store_lost_object`.

**How it showed.** The store lost one object while all three nodes still held its commits. `archive verify` named it, `doctor` passed, and later writes made each node release its intact copy.

**Cause.** A node compared the lengths of a volume's objects once, when it was listed. The release can come months later, and a flipped bit keeps the length.

**Fix.** The ledger tells the archive which commits a compaction would release, and goes on only if their volumes were read and verified within 30 s. The index names the volume of the first
unverified commit, and that volume covers all its other realms, so there is one lookup per volume. Selecting volumes by time would have missed imported history.

**Cost.** Each node reads each volume once more, or twice if a span ends in it. A lost object stops the release of that span and of later ones until it is restored.

**Test.** `archive::node_keeps_history_whose_object_was_altered_after_it_was_archived`, which fails on the release.

**What remains.** No command writes a lost object again from the nodes' copies (`archive/lost_object_is_not_written_again`).
