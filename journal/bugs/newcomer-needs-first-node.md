# A newcomer stays unknown if no address in `consortium.json` answers

**Found by** a model acting as tester.

**Symptom.** The only other member had been admitted with one node and had added two. With that first node down, `consortium join` succeeded silently, and the member did not learn of the newcomer.

**Cause.** The file has the addresses of the membership request until its organization runs `consortium update`.

**Fix.** None can connect them: neither side has a working address of the other, and no server can write the consortium's offline file. `consortium join` now probes the members, says if none answers, and names the remedy. operations.md has operators update the file after each change of nodes. The command still exits with 0, since members may join in any order.

**Cost.** `consortium join` waits up to 6 s for members that do not answer.

**Test.** `operations/isolated_newcomer_is_not_told` passes. `operations/newcomer_needs_first_node` is expected to fail.

**Checked by** another model: the argument holds. The newcomer knows only a dead address, the member knows nothing of the newcomer, and the case has no third party, so no message can pass.
With one reachable member the directory spreads. `consortium join` reports the failure. This is a limit.
