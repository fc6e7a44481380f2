# Loading a realm's state on first use

## Problem

A start loaded every realm's state to list its member organizations. With 3 million records in one idle realm, a node needed 940 MiB, and aborted under a limit of 768.
Background tasks then kept loading states, only to ask for a tenure or whether a realm is closed.

## Decision

The summary, which is always in memory, already had the organizations and tenures. It now also has `is_closed`, and answers those questions. A debug build compares its tenures with the state's at each query.
After a restart with six shared realms, the station and a member each hold only the state that a client uses (`start_loads_idle_states`). The memory figure for 3 million records was not measured again: that run did not end on a loaded machine.

## Not built

| Option | Why not |
|---|---|
| Evicting the least recently used state above a budget | A state is loaded whole, in about 1.3 s per million records, while the realm's writer waits. A working set above the budget would stall every batch instead of failing |
| A separate snapshot of the membership | It helps only a realm whose records nobody reads or writes, which now needs no state at all |
| Paging the record map and its Merkle tree | The real fix for a large realm in use, which still needs about 430 bytes per record. The reducer is a pure function of memory, so it needs a prefetch stage that can fail, and a new snapshot format |
