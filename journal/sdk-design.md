# Python and TypeScript SDKs: native code or bindings

**Problem.** One process must commit 5,000 events/s, so it has 200 us to encode, sign, send and verify each event.

**Options.** Bindings to the Rust SDK (PyO3, napi) would keep the retry logic in one place, but need a binary package per platform or a Rust compiler at installation. They were not built, because the first native version already fit the budget. The native SDKs describe each object once with Borsh combinators, whose values have the JSON form of the API and the golden vectors. The cost is that the retry rules stand in three languages; both new SDKs have the same fault-injection tests.

## Throughput

`benchmark.py` and `benchmark.ts`: 256-byte messages, 2,000 concurrent writes, every receipt verified, one three-node station, debug-profile server. The 32-core machine had a load average of 80 to 300 from other work, and no instruction counters. The table has client CPU per event in four alternating rounds of 50,000 events.

| Version | us per event | events/s | Decision |
|---|---|---|---|
| Python, first version | 101, 107, 130, 162 | 3,003 to 7,386 | |
| + verify a commit once for consecutive receipts | 79, 105, 146, 146 | 5,072 to 12,214 | Kept. The runs are within the noise, but the profile gave that check 7%. |
| TypeScript, first version | 115, 142, 165, 170 | 6,180 to 8,743 | |
| + the same cache, keyed by `JSON.stringify` | 124, 118, 178, 165 | 2,581 to 8,962 | No gain. Dropped: `experiments/typescript-commit-cache.patch`. |
| + salts and nonces from a 4 KiB random pool | 99, 114, 137, 149 | 5,426 to 9,215 | Kept: lower in every round, by 15% on average |

The first versions also gave 4,665 to 5,704 (Python) and 5,065 to 5,977 events/s (TypeScript) in an earlier series. The final versions, with 100,000 events at a load average of 78 to 98, gave 6,632, 7,383 and 7,196 events/s in Python, and 7,766, 8,307 and 7,787 in TypeScript. In Python's profile, the generic codecs cost more than signing, so a specialized receipt decoder is the next step.

## Claiming

A loop of "watch, claim, complete" is short but loses tasks: no event announces that a dead agent's hold has ended. It also sends every agent to the same task. So `claim_records` keeps the pending records, sets a timer for the first hold to end, and chooses at random.

In the full-size test, 50 worker processes in three organizations completed 10,000 tasks, while 10 of them were revoked and the station's leader was killed. The log had one completion per task. Python took 28 s with 5 expired holds, and TypeScript 23 s with 6. Those tasks would have stayed open without the timer.

## Failures and traps

- The first fault test added all tasks before it killed the leader, so a fast machine could finish first. It now adds half of them afterwards.
- A Python program that exited with an open subscription printed a traceback. The tests closed their iterators, so only a trial of the installed package showed it. At exit, asyncio closes async generators in any order, including the one behind an `asynccontextmanager`. Node selection is now a synchronous context manager.
- Any writer can set `hold_until` to 2^64 - 1. `JSON.parse` rounds it, which would make the record's proof fail. A response with a number of 16 or more digits goes through `lossless-json`.
