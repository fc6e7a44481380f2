# Revocation logs in bounded memory

**Problem.** Every node kept about 200 bytes for each revocation of each partner, and a station's snapshot held all its own. First contact with
5 million revocations took 229 s and 1,052 MiB. Loading, copying and replicating a log also built its whole closure in memory.

## Options

| Option | Outcome |
|---|---|
| Index revoked grants in the ledgers | Not built. A ledger can be reset or replaced while verified checkpoints still refer to it, and a lookup would then answer "not revoked". It also needs a migration of both ledgers |
| A fixed filter in front of the disk, and nothing else | Not built. One organization with millions of revocations would saturate it, and every entry of every organization would read the disk |
| A store of its own that lives as long as the cache | Chosen. It needs no crash consistency, and it cannot disagree with the cache. A restart reads each log again |

## Design

- **Shape.** A log is (branch, count). An honest organization has one branch, so prefix tests need no entry. Each fork costs 52 bytes of memory, which only the push rate limit bounds.
- **Entries.** The last 14,000 are in memory, behind a filter that is cleared when they move to disk. Each bundle remembers the archive generation in which none of its links was found,
  so rule V5 reads the disk once per bundle per 14,000 revocations, and otherwise costs one more load than before.
- **A failed read stops the node.** Returning "wait" would have made a dozen infallible functions fallible, for a file that only a restart can repair.
- **Control state.** It gives its revoked grants to the governed ledger 1,024 at a time. A commit reads all that its events name before it changes anything. The snapshot's layout is the same,
  but an earlier build would miss those grants, so stores now have version 2.
- **Reading.** Entries that were stored together are adjacent. They are read backwards in blocks and checked by their hashes, without the index.
- **Fetching.** A segment has 32 bytes per entry instead of 105, and 65,536 entries instead of 16,384.

## Result

`realmlog bench replay --events 20000 --cores 2 --revocations 5000000` on an idle 8-CPU virtual machine. The changes were measured only together,
and the earlier figure is one run on another machine of the same kind.

| | Before | After, three runs |
|---|---|---|
| Join | 229 s | 39, 41, 44 s |
| The joiner's peak memory | 1,052 MiB | 374, 342, 378 MiB; 203 MiB in one run on a loaded machine |
| The joiner's CPU time | | 15, 18, 18 s |
| Live commit p99 | | 0.98, 1.00, 1.00x |

The peak includes the bounded buffers of the 2,000 live events per second that wait meanwhile; the shares were not measured. The backward pass is sequential, since each
segment names the next. Storing segments in reverse order would halve the transfer, but a ledger holds an object only with all its dependencies.

## What remains

- The first use of a log after a restart reads all of it. That is estimated at 10 to 15 s for 5 million entries, and was not timed by itself.
- A station replicates a new partner's whole log before it orders that partner's first event.
- An audit export holds the logs of one page in memory.
