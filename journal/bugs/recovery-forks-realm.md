# A plain `station recover` forked a realm

**Found by** models acting as testers: `recovery/recovery_misses_stopped_member_node`, `recovery/recovery_ignores_unlisted_member`.

**How it showed.** `recover` exited 0 without any option, a confirmed post was lost, and the member ended `diverged`.

**Cause.** Two ways to count too few witnesses. A member had reported once its gateway had, although a stopped sibling alone held the last commit. And the list of
organizations to ask came from the restored directory, which can be older than the restored realms, so the recovery ended and opened realms whose own state named an unreported member.

**Fix.** The station asks every node in a member's directory entry, with the request that released builds already answer. The list also has each member of a realm that is still closed.
An error names the absent node or the missing organization. `--reopen REALM_ID` is the override, because a realm can name an organization that never existed.

**Cost.** A recovery waits for every node of every organization, and needs `--skip-unreachable` if one is down. A realm stays closed until its members' nodes answer or the operator reopens it.

**Tests.** `recovery_forks::recovery_waits_for_the_only_member_node_that_holds_a_commit`, `recovery_waits_for_a_member_that_the_restored_directory_lacks`, `operator_reopens_a_realm_without_one_node_of_a_member`, and both cases.

**No fix.** If neither the restored directory nor any restored realm names an organization, and it does not connect during the recovery, nothing tells the station that it exists.
The fork is reported when that organization connects (`fork-after-skip.md`). The station does not halt for its certificate, because the holder of a stolen, retired key could then halt it again and again.
