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
