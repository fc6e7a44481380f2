# The simulation

## Problem

The fault check ran real processes. A run took 30 s and about a core, and a seed fixed the faults but not the timing. So races showed once in hundreds of runs, did not
repeat, and several were fixed by reading alone ([fault-check.md](fault-check.md)). A node is async tasks and about ten kinds of thread, not state machines without I/O ([tick.md](tick.md)).

## Options

| Option | Outcome |
|---|---|
| Rewrite the node as state machines without I/O | Not built. It covers only the rewritten parts, and several known races were in the API, the operator's routes and startup |
| One seam each for clock, network, entropy, threads and disk, on a paused tokio runtime | Not built. About 60 files read `std::time::Instant`, and the log writer, the ledger's maintenance and the worker pools block on condition variables. Each would need an async twin, which is then what is tested. Operator procedures are CLI processes, which it cannot run |
| Define `clock_gettime` and the like in the binary | Not built. Every real node would run through those symbols, and `rustix` and glibc's own futex calls bypass them |
| Trap system calls with seccomp, and run threads as coroutines | Built. A trap costs 1.8 µs against 0.15 µs for a real call. `check faults` ran unchanged, with `posix_spawn`, SIGSTOP and SIGKILL |

The product needed six small changes: the read pool and one lock moved from `static` items into the node, keys come from `getrandom` instead of AWS-LC's generator,
the logger is installed once, SIGTERM has a simulated source, and hash maps take their seeds from entropy. The cost is about 2,300 lines that are specific to x86-64 Linux.

The filter is an allowlist. An unknown call ends the run, so that a new dependency cannot make traces differ unnoticed through the kernel.

## What made traces differ

Each was found by logging every trapped call and event of two runs, and comparing the logs.

| Source | Fix |
|---|---|
| `foldhash` seeds itself from addresses | Known beforehand. Turning off address randomization would have tied a trace to one build, so that added logging changes it. `realmlog-foldhash` seeds it from entropy instead |
| The core crate's `hashbrown` tables used their own `foldhash` | The default hasher is disabled. The first guess was the fairness timer of `parking_lot`, which its current version no longer has |
| Evidence fetches were grouped in a map with pointers as keys | A list in order of request |
| An error message in the history held the temporary directory's name, in 1 of 120 seeds | The hash leaves that name out |

One failure was the simulator's own: a file's change time did not follow its writes, so a station took its log of heads for a copy. Writes are now trapped too.

## Cost

A seed takes about 5 CPU-seconds in the development profile and 3.6 in a release build, with eight at a time on 8 virtual cores. About a third is the kernel: page faults, traps and files.
At the rates of `check faults` a seed costs two to three times as much, so most seeds run at 12%. That hides the races that need traffic: the two in batch order are planted with `--load`.

## Planted races

| Fix undone | Seeds that failed |
|---|---|
| b699eaf, a repeated batch | 27 of 34 |
| cac45f7, bodies from the first peer | 28 of 80, and 2 of 16 in shorter runs |
| 039b41f, a batch across a transfer | 4 of 48, and 2 of 48 |
| 5bf35a9, a denial by a mirror | 6 of 64. On a later build 0 of 64, and then seed 82 |
| 4f436f8, `node remove` on a starting node | 6 of 160, with slow disks and processes. Without them 0 of 144 |
| b898ed0, a redaction during a takeover | 1 of 48, at three times the load of `check faults`. Not kept |
| dc5b06a, commits that only a subscriber saw | 1 of 48 at that check's load, and 0 of 64 at the default. Not kept |
| 7ed189e, 12e2ac3, 3101a14, and the check of finished tenures of 6c36763 | 0 of 64 to 144 each. They need an idle realm or a window of milliseconds, and were not pursued |

## Findings

The default schedule failed about one seed in 1,000, where 200 runs of real processes had passed.

| Seeds | Fault | Fix |
|---|---|---|
| 8375 | **A fork.** A restored station's only peer had just restarted its gateway, which answered from a mirror without its tail while its siblings held two more commits. The station signed those positions again | A gateway reports heads only once it has its siblings' heads |
| 1170 | A leader logged a removal, lost its quorum, and took the node out of the directory. The removal was lost, the operator stopped that voter, and the station had no majority | Only a committed removal unpublishes a node |
| 4344, 6470 | After a restore, a follower dropped its sibling's claim on a transferred realm, and lacked that idle realm for good | The claim stays unless the governed ledger covers it or the realm is stopped |
| 2969 | An elected node with a damaged snapshot needed two lagging voters for its first commit, and kept the term | It hands over without that commit |
| 9 of a schedule with resizes | A restarted node still listed a removed index, and accepted a replacement that never joined | It adds an index that is not a member. No test covers this but the simulation |
| 218 of a schedule with short disks | A thread used a timer while the runtime shut down, and the node aborted | The process ends without that shutdown. Found by reading, and not reproduced after the change |
| 5001 of a dense schedule | A mirror called itself corrupt at the second chunk of a dropped commit | 3b88bfb |
| 780, 4091, 6220, 9290 | A full page still fetched dropped history, so an isolated organization served nothing | 3b88bfb |
| Most restores | `station recover` right after the start failed once, because a node had not yet inspected its disk | It waits up to 3 s for the reports |

Each seed belongs to the build on which it failed. The seeds of the fork and of the removal were not repeated with only their fixes applied; tests of the components cover both.

## Runs of the default schedule

| Build | Passed | Failed |
|---|---|---|
| 161aae2 | 1,599 of 1,600 | 1170 |
| Shortly after it | 399 of 400 | 4344 |
| 0e93d18 | 599 of 600 | 6470 |
| Shortly before a3a47a7 | 6,154 of 6,160 | 780, 2969, 4091, 6220, 8375, 9290 |
| **7e77f92** | **10,000 of 10,000** | |
| b46e749, the first with archives in the check | 8,035 of 8,038, stopped there | 243 and 1617 lost archived bodies in a restore after a transfer. 2955 left a failed upload in the archive |

Two runs of 120 dense seeds had equal schedules in all of them, and equal hashes in 119 before the directory's name was left out. On b46e749, 20 of 20 were equal.
