# Documents contradicted each other

**Found by** a model that listed the documents' promises. It found 17 pairs. Most were an outdated number, version or count. In these, the stronger statement was the one that changed:

| Statement | Now | Why |
|---|---|---|
| A retry returns the first receipt | A receipt for the same position | The station signs a certificate on demand. After a key rotation or a transfer, the first key is gone |
| Members keep a proof | Up to 32 MiB of them per station | A dishonest station can make any number. One proves its dishonesty |
| A paused client is never dropped for lagging | Only when the node is short of memory | Otherwise paused clients could hold all memory. The client resumes at its cursor |
| 4,096 small writes are never refused | Unless the backlog has just overflowed | A program that keeps to 4,096 never overflows it |
| Evidence is never deleted | It stays as long as the commits that name it | A mirror could not keep its budget otherwise |
| Catch-up took 94 s after an incident | Removed | That run preceded the fix in `pull-storm.md`. `docs/performance.md` has the later 14.9 s |
| A full station still commits erasures | Not at the end of the budget | An erasure is a commit, which takes space before it frees any, and revocations need the rest. Content stops 6.5% earlier |

**Test.** None: the behaviour is unchanged.
