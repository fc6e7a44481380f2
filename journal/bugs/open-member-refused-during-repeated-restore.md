# A member is refused during a repeated restore (open)

**Found by** a model that ran `realmlog check faults --seed 2 --duration 30` on a loaded machine.

**How it showed.** Two violations of `P2 member_refused` within 2 ms: a node answered a member with `not_realm_member` after it had served commit 659 of that realm. Its station
had lost every disk 5 s earlier, during a recovery, and its leader had been killed 2 s earlier. The run's files were not kept. One further run with data on tmpfs had no violation.

In three other runs at a load average of up to 450, `repeated_restore` timed out, and the check then also reported `P1 fork` and `P2 different_digests`.
It is not known whether those are real, or commits that the unfinished scenario had lost on purpose.

**Cause.** Not found. The first run had [successor notices](../handover-cost.md), but no graceful stop. Two of the three other runs were of a build without them.

**Fix and test.** None yet.
