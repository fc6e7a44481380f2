# A member's node with a new disk and a recovering station waited for each other

**Found by** a model that ran clients through recoveries, with small disk budgets and wiped nodes. The test is `recovery_archive/replaced_member_disk_blocks_recovery`.

**How it showed.** `station recover` never ended, and named a running node of a member as unreported. That node's `doctor` showed the realm as catching up, at 0 commits.

**Cause.** A node answers `MirroredHeads` only once it has every commit that a sibling has announced, in any realm. The siblings had dropped the archived history, and the station serves none before that node has reported.

**Fix.** A sibling's claim no longer delays the report once it is stalled: consecutive rounds have failed, and the last one has applied no commit from the sibling, the station or a member. A claim that the sibling refuses with `NotFound` still counts. No commit is left out, because every release asks each node, and the sibling reports its own heads. The guard stays for a pull that is still advancing, which keeps `--reopen` from giving up commits that are on their way from an absent node.

**Cost.** If the sibling is connected to this node, cannot serve it, and is absent for the station, `--reopen REALM_ID` is now accepted and gives up that sibling, as documented for absent nodes.
