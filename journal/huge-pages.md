# Huge pages for the heap and the code

## Problem

The profile of the main job is flat, and every stage costs two to five times what it costs in a loop. A tick follows thousands of pointers and runs code from thousands of pages, and in a virtual machine
each TLB miss walks two page tables. Five earlier trials of huge pages ([1](main-job-speed.md), [2](tick.md), [3](package-build.md), [4](station-throughput.md), [5](many-organizations.md)) gained nothing and doubled the memory.

**None of them checked that the pages were huge.** With `thp:always`, `AnonHugePages` of a loaded node was 8 to 14 MiB of 60 to 87. jemalloc returns unused ranges to the kernel after 10 s, and each such range splits its huge page for good.
The doubled memory came from the arenas: each thread had its own, and each arena its own partly used huge pages.

## Measurements

Each ratio is deliveries per CPU-second of two federations that ran at the same time: `sparse.toml` scaled to 16 organizations, `9b301983` without link-time optimization, data on tmpfs.
The load average was 190 to 440 on 32 cores, with up to 5 cores of steal time, so **no run passed its latency limits** except where noted. Two pairs with the same settings on both sides gave 1.006 and 0.970, so one ratio within 3% of 1 proves nothing.

| Settings | Against | Ratio | Huge share of the heap | Largest node, MiB |
|---|---|---|---|---|
| A: `narenas:1,thp:always,metadata_thp:always` | The default | 1.044 | 10 to 24% | 122 against 151 |
| A | `narenas:1` | 1.024 | | 120 against 106 |
| B: A with `dirty_decay_ms:-1` | A | 1.046 | 76 to 85% | 122 against 117 |
| B | `narenas:1,dirty_decay_ms:-1` | 1.059 | | 122 against 114 |
| C: one arena and the huge page allocator (`hpa`), which returns only empty huge pages | B | 1.014 | 85 to 88% | 126 against 122 |
| C with four arenas | C | 0.971 | | 157 against 120 |
| **D: C, which also returns half-empty huge pages** | The default | **1.085** | | 118 against 150 |
| **D, with the code mapped from a file in huge pages** (by a preloaded library) | D | **1.041** | | 119 against 117 |
| Both as built | The default | 1.068, with a commit p50 of 170 ms | 91% | 120 against 152 |
| **Also `cache_oblivious:false`**; both sides passed | Both as built | 0.985 | | 114 against 124 |
| **All three**; only this side passed | The default | **1.126** | | 112 against 154 |
| `thp:always` for allocations over 1 MiB; both sides passed | All three | 0.998, 1.003 | | 116 to 121 |
| `tcache_max:262144` and rarer collections of the thread cache; both sides passed | All three | 1.014, once | | 120 against 112 |

Commit p99 was lower with D than with the default, 295 against 371 ms, and lower again with the code: 253 against 283 ms.
One arena could serialize a node with many threads. `bench replay --events 1000000 --members 400 --cores 8` took 12.3 s and 21.2 CPU-seconds with D, and 12.6 s and 22.2 with the default, in one run each.
A pair on `hub.toml` stalled on the shared disk on both sides, and shows nothing.

## Heap

| Option | Verdict |
|---|---|
| B | Never returns memory after a burst, and commits all 2 MiB that a peer's frame header reserves |
| A long decay | Not built. It only postpones the splitting until after a benchmark has ended |
| **D** | Chosen. It returns memory once a quarter is unused, and allocations over 1 MiB keep ordinary pages |

A huge page is resident as a whole, so the padding of large allocations became real memory: the case `small_streams_escape_budget` grew by 495 MiB instead of 467. Without the padding it grows by 430.

The first version kept a burst's memory: an idle node still had 434 of 441 MiB after 130 s, because `hpa` returns memory only during later allocations. Servers now start jemalloc's background thread,
with which 34 MiB remained after 30 s, at a ratio of 0.988. The option `background_thread` would also start it in every command and in the simulator, which must have one thread.

jemalloc calls the options of `hpa` experimental, and may rename them. It then prints a warning and runs with its defaults; `Cargo.lock` pins the version.
The options are read before `main`, so the command line has them too. That adds 5 MiB to each command, and no measurable time.

## Code

The kernel maps a file in huge pages only if addresses and offsets agree modulo 2 MiB, and if it has cached the file in such pages. The linker's `max-page-size` gives the first.
A file that was just written is cached in small pages, and `MADV_HUGEPAGE` does not change that, so the node calls `MADV_COLLAPSE`.

| Option | Verdict |
|---|---|
| Copy the code to anonymous huge pages | Not built. It costs 50 MiB in every process, and profilers lose the symbols |
| Collapse before the node starts | The first call took 4 to 6 s on the loaded machine, because it waits for the file's write-back. Later calls took 31 ms |
| **Collapse on a thread, in one process at a time** | Chosen. All processes of the executable share the result |

The resident size now includes all 50 MiB of the code, which is shared and can be reclaimed. The executable's address has 9 fewer random bits.
