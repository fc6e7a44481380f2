# A member's node with a new disk and a recovering station waited for each other

**Found by** a model that ran clients through recoveries, with small disk budgets and wiped nodes. The test is `recovery_archive/replaced_member_disk_blocks_recovery`.

**How it showed.** `station recover` never ended, and named a running node of a member as unreported. That node's `doctor` showed the realm as catching up, at 0 commits.

**Cause.** A node answers `MirroredHeads` only once it has every commit that a sibling has announced, in any realm. The siblings had dropped the archived history, and the station serves none before that node has reported.

**Fix.** Open. The station asks every node, so a node that cannot reach its siblings' heads could report its own.
