# Loading a realm's state on first use

## Problem

A start loaded every realm's state to list its member organizations. With 3 million records in one idle realm, a node needed 940 MiB, and aborted under a limit of 768.
Background tasks then kept loading states, only to ask for a tenure or whether a realm is closed.

## Decision

The summary, which is always in memory, already had the organizations and tenures. It now also has `is_closed`, and answers those questions. A debug build compares its tenures with the state's at each query.
After a restart with six shared realms, the station and a member each hold only the state that a client uses (`start_loads_idle_states`). The memory figure for 3 million records was not measured again: that run did not end on a loaded machine.

## A smaller state

Records were in B-trees with nodes half empty, and a load held the state's whole encoding and two copies of its Merkle leaves. Records are now in sorted vectors of up to 128,
the sorted leaves become the map's own, and a snapshot value is verified and decoded in blocks of 1 MiB. One node with a million records in one realm, one run of each build at the same time:

| MiB | Before | After |
|---|---|---|
| After the writes; peak | 336; 521 | 302; 411 |
| After a restart and one post; peak | 317; 477 | 248; 288 |

The three changes were not measured apart. A record now takes 144 bytes in the Merkle map and about 100 in its vector, so 4 million would need about 950 MiB after a load; that size was not run.
Their effect on the main job's CPU is unknown: pairs with other changes gave 0.92, 0.98 and 1.00 at load averages of 260 to 450, the first with an election on one side.

## Not built

The first two were [built later](state-budget.md).

| Option | Why not |
|---|---|
| Evicting the least recently used state above a budget | A state is loaded whole, in about 1.3 s per million records, while the realm's writer waits. A working set above the budget would stall every batch instead of failing |
| A separate snapshot of the membership | It helps only a realm whose records nobody reads or writes, which now needs no state at all |
| Paging the record map and its Merkle tree | The real fix for a large realm in use, which still needs about 250 bytes per record. The reducer is a pure function of memory, so it needs a prefetch stage that can fail, and a new snapshot format |
