# States under a memory budget

## Problem

Any use of a realm loaded its whole state on the calling thread, and it stayed for five minutes. That [stopped nodes](bugs/state-load-stops-node.md) and [exhausted their memory](bugs/states-exhaust-memory.md).
About 100 places read a state, and four fifths of them need no record.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What do those places read? | A partial state of the same type. A checkpoint saves it beside a large state, under a key that older releases ignore, and its head shows whether it is current | More fields in the summary: its encoding is fixed, and each caller needs others. Scanning every large state at a start, which remains the fallback |
| Who waits for a load? | The realm's entries leave their cycle, its runs their batch, and a read is repeated | Refusing until it is loaded, which turns each first use into a retry. Holding the whole request, which delays other realms' events in it |
| A follower applies the log in order | The leader asks its siblings to load first | A Raft item, which would be applied in that order too |
| How much memory? | A target of 384 MiB that states in use may exceed, and a limit from the process's memory | Only a fixed budget: a large node would reload its working set for ever. Only a share of the memory: one pass over idle realms would fill it |
| What is in use? | A state used in the last second, or reloaded three times in quick succession | Plain LRU, for the same reason |
| A smaller Merkle map | From 16,384 keys on, subtrees of up to 8 leaves are sorted arrays without hashes: 81 bytes per key instead of 144, for about 6 more hashes per update | A cutoff by depth, under which ground keys could make one subtree huge. Buckets in small maps, which the main job updates |

Paging the state from disk was again not built. A realm that does not fit therefore stops at that node, visibly.

## Measurements

One run each, release builds without link-time optimization, at load averages of 30 to 400 on 32 cores.

| Case | Before | After |
|---|---|---|
| The member's slowest commit in `idle_partner_state_deposes_leader` | 3.3 s, with elections | 0.16 s, none |
| Other realms' requests in `state_load_delays_other_realms` | 4.3 to 4.5 s | 0.03 s |
| The peak in `offboarding_loads_every_state` | 1,175 MiB | 99 MiB |
| The station's peak in `idempotency_keys_exhaust_memory` | 1.3 to 1.4 GiB | 926 MiB |

`experiments/idle_states_under_memory_cap.py` has 10 million records: seven realms of 400,000, one of 3 million and one of 4.19 million. The table has the station's peak so far in MiB, and the slowest commit of another realm.

| After a restart | `RLIMIT_DATA` of 1 GiB | No limit |
|---|---|---|
| The list of realms | 100; 0.02 s | 102; 0.01 s |
| An offboarding | 104; 0.04 s | 104; 0.03 s |
| One record of each realm, in turn and then at once | 744; 0.11 s. The largest realm is refused | **1,121**; 0.13 s |
| One post in each realm | 746. The largest realm is refused | **1,125**; 0.04 s |

The member had that limit from its start, and peaked at 529 MiB with the two largest realms stopped.

## What failed

- The first limits were 10/16 to 12/16 of the cap, and the member aborted. `RLIMIT_DATA` counts about 250 MiB that an idle node only reserves, and a checkpoint copies changed records.
- With lower limits, a plain post in the realm of 3 million was refused as growth. Only events that can add an item count now.
- The run without a limit exceeds 1 GiB, although the largest state is estimated at 717 MiB. The suspected cause is that the sorted leaves were in allocations over 1 MiB, which jemalloc does not reuse for buckets.
  They are now in small blocks. **That was not measured.**

Ten times each case's size was not run, and the main job's one run, at a load average of 300 to 445, shows nothing.
