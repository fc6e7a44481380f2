# One harness, and the time of CI

## The problem

The cases were filed by who had found them, and each of the twelve directories had its own `support.py` (4,120 lines in all). Nobody could run the cases of one subject, and a change of
`station recover` had to be made in six support modules and about 70 direct calls. CI took 32 minutes and skipped 125 cases. Without any one of twelve tools, every case was skipped.

## Merging the support modules

The copies looked alike, but differed in things that are part of a case's workload:

| Difference | Kept as |
|---|---|
| Two worker threads per node, or one per core | `worker_threads=None` at each call |
| Members run `realm accept`, or leave the realm pending | `is_accepted=False` |
| Polling every 0.1 s, where a predicate may post or count | `interval_seconds=0.1` |
| A key counter taken from the clock | `counter=get_clock_counter()` |
| ext4 commits its journal every 5 s, or only on fsync | `commit_seconds=5` |
| The person's name and the default context | `Organization` and `create_organization`, both on `Station` |

Some values became uniform. Polling intervals of 0.2 and 0.3 s are 0.25 s. A command that hangs is stopped after 150 s, where some copies had 120 s. A new node has 60 s to become ready during set-up, where some
had 30 or 40 s, and a later wait for readiness that had 40 s has 30 s. Each of these timeouts ends a case as a harness error, and none decides between pass and fail. Three TCP proxies remain, because their faults differ.

A script on a concrete syntax tree rewrote the calls, and about 25 cases needed an edit of their own. Star imports became explicit, so that the linter finds a missing name.
All 613 cases then ran on the unchanged binary of 0.3.0. Three had a harness error:

- One used the SDK's own virtual environment.
- One got the wrong one of two classes named `Signer`. No linter can see that, so only the full run found it.
- One failed with `EADDRINUSE`. A child that another thread had forked still held the socket that had probed the port. Most of the old copies had this race too.

The 63 cases of open bugs that do not depend on timing also ran in their old form, and reported the same faults.

The count was never 614: the runner had run the shared module `partner_revocations` as a case, and it passed by doing nothing.

## Sleeps

Of about 350 fixed sleeps of a second or more, most are the fault itself, let a retention period or a maintenance pass elapse, or are a window in which something must not happen. About 20 stood for a condition that a case can observe,
and now wait for it: strace is attached, MinIO or a proxy listens, a volume has its manifest, a replica has a commit. Others wait for state that no API shows, such as a volume's entry in the catalog or the end of a checkpoint.
A guess at such a condition could remove the trigger without any case failing, so they stay.

## Where the time goes

| Work, on a 2.8 GHz Xeon | CPU seconds | Sum of elapsed seconds |
|---|---|---|
| Build of the Rust tests | 4,800 | |
| Build of 0.3.0 | 2,900 | |
| Release build | about 2,500 | |
| Clippy | 1,300 | |
| Rust tests | 1,000 | 4,000 |
| 504 cases outside `slow_cases.txt` | 3,100 | 11,600 |
| 124 slow cases | 2,900 | 8,200 |

A case uses a quarter of a core on average, but from 0.02 to over 2. A job count alone therefore either wastes the machine or overloads it. The runner admits cases by their measured CPU use, longest first.

The builds dominate, so they all run at once, and the build of 0.3.0 is cached. No test starts before they end: they take every core anyway, so an overlap gains little and costs timeouts.
`cargo install` and the Debian package reuse the release build. cargo-nextest was not tried: the Rust tests are not the longest suite, and some rely on locks within one process.

The only full run shared its machine with eight builds, at a load of 100 to 370 on 32 cores. It took 35 minutes and 19,400 CPU seconds, which is 10 minutes of 32 cores. Its test phase took 11 minutes.
It ran all but two slow cases, and six of the CPU-heavy ones missed their limits, so CI has only the slow cases that use at most 14 CPU seconds.

## Wrong guesses

- I expected `nice` to give the tests priority over other work on the machine. With autogroup scheduling it acts only within a session, and each session gets an equal share. The run got 7 cores while it was building.
  For the same reason the runner starts each case in a process group and not in a session: 64 sessions would leave the Rust tests half a core.
- I estimated the builds at 5,000 CPU seconds. They take more than twice that.
- Bash starts background jobs with SIGINT ignored, and their children inherit that. Tests interrupt programs, so `scripts/steps.sh` restores it.
- `sdk/typescript/install` looked idempotent, but rewrote `dist/` on every call, which breaks a concurrent suite.

## Failures that only showed in CI

Three of 651 cases failed in one run, and I took them for timeouts. Two were bugs of the product: [an acceptance from an outdated mirror](bugs/acceptance-during-replay.md), which repeated in 2 of 8 runs
once the harness reported the command's error, and [a log segment that used the room of removals](bugs/segment-uses-removal-room.md). The third started its clients inside the lifetime of an 8 s grant.

Runs beside other builds say little: at a load of 160 to 500, with hundreds of processes waiting for the disk, about 20 tests failed, nearly all by a timeout.

The system tests and the cases ran at the same time at first, which made the test phase 7 minutes. No such run passed. Tests with small disk budgets make dozens of fsyncs in series,
and [one disk passes only so many](commit-latency.md), so the cases now start after the system tests. That costs time against the target of 15 minutes, and changes no test.

Five cases had races of their own. None of them showed a bug of the product.

| Case | Race | Replacement |
|---|---|---|
| `restart_delays_archived_redaction` | Any new manifest ended a wait, and a round writes two | It waits for a complete volume that names its own post |
| `store_lost_after_import_blocks_report` | It deleted a directory in which the node was writing. No other case deletes a running node's archive | One rename |
| `old_basis_stalls_mirror` | 300,000 posts had to end before the CLI renewed its basis, after 60 s | It signs the event itself. The member fetches 203 dropped blocks, against 216 before |
| `recovery_expires_private_message_early`, `recovery_reverts_retention_start` | A recovery of about 25 and 45 s had to end within a retention of 40 and 60 s | Both periods are 120 s, and the message is still older than one period |

`check simulate` once ran for 25 minutes after its parent had been killed. Reporting the closed pipe panicked, the hook of a simulated node aborted the launcher, and the simulated kernel then looked for a runnable thread without end.
I first blamed the progress lines, which panicked too, and changing only those left the loop.

Two more tests had races. By reading, both mechanisms predate raft-rs.

| Test | Race | Replacement |
|---|---|---|
| `fork_proof_stops_replaying_sibling` | It killed leaders until one node won. Among equal logs the Raft ids decide, so one node lost 70 elections in a row | `make_leader` gives that node the longer log after four attempts |
| `stop_sibling_of_full_follower` | It killed the follower before the leader had its first acknowledgement. A full follower gets no entries, so its barrier never ended | It waits for the acknowledgements first |

I first tried a handover in `make_leader`, by stopping the third node and then the leader. The remaining node never led. By reading, `select_successor` counts a stopped sibling as reachable for 1.75 s, and the handover tries only one candidate.
