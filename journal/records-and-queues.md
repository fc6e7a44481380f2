# Protected records and queues

**Problem.** A third company's agent wrote another's approval, changed the order and held it for 100 years. With 50,000 tasks, a worker
needed 11.5 s for its first claim, because each one listed the queue, and each claim uploaded the value again.

**Constraints.** `Record` is in every state digest and in the proofs that clients of 0.3.0 verify, and its version is the position of its
put, by which the ledger finds, keeps and erases the value. A `Permission` or an `ErrorCode` that 0.3.0 does not know makes it drop a
frame or a whole response.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where policies and attempts live | State entries of their own beside `Record`, in one table that a realm allocates at first use | Fields of `Record`: every digest and old client changes |
| The gate for 0.3.0 | All six actions are valid only in a transaction, so its gate, its version raise and its hiding from pages apply unchanged | A gate per action |
| Who is the creator | `record.protect` directly follows the put that creates the record | An author in `Record`. A protection at any later time: a redaction that waits for "the next write" would then apply or not depending on how a node batches commits |
| Creator against admin | A protection and a reservation are separate, and both apply. A reservation changes only while its record is absent | One policy with rules for who may loosen it |
| Right to reserve | `member.set_role`, which a default agent lacks | `record.put`: an admin's agent could lift "no agents" and then write |
| Refusal codes | `not_author` and `limit_exceeded` | New codes: a plain put of a 0.3.0 client can meet them. `record_held`: compare-and-set loops would retry forever |
| Immutable records as a denial of service | Policies are bounded at half of the records, with the per-organization share of idempotency keys | An owner's override, which would make approvals removable |
| Maximum hold | Refusal above 31 days. Under rules version 1 the station applies it | Shortening the hold silently: the client would believe its own end. 24 hours: two cases and a system test, written from the docs of 0.3.0, hold for 7 and 30 days |
| Fencing a claim | Version and attempt number. Completion is `task.release` and `record.delete` | A new version per claim: the value's position would be lost. A deleting `task.complete`: every reader of deletions would need it. It would save one of four events per task |
| Dead tasks | The claim says that it is the last, and the task is dead when its hold ends | A write that marks it: nobody is there to sign it after a crash |
| Retry | A put | An action that resets the count: an old claim of attempt 1 would be valid again |
| Finding the oldest | The node sorts the circle's versions from the state, and reads keys lazily, oldest first | The key index of listings: it reads every body first |
| Workers at several nodes | Each lost claim widens the node's window by 8 and each proposal narrows it by 1; the start is `window × u²` | Proposals by the station: a new peer call on each claim, and bodies from another organization. Stripes per node: unowned stripes need stealing, which collides again |

## Measurements

`bench queue` on `93994833`, an idle 32-core AMD EPYC, three runs each unless noted. No run had a violation.

| Pending | Workers | Tasks per call | Tasks/s | First claim, slowest organization | Overtaking p99, maximum |
|---|---|---|---|---|---|
| 200,000 | 100 | 8 | 7,179, 6,920, 7,128 | 58, 73, 58 ms | 2,551, 3,043 |
| 50,000 | 100 | 1 | 2,835, 2,749, 2,820 | 40, 38, 40 ms | 408, 509 |
| 50,000 | 400 | 1 | 4,920, 5,086 (two runs) | 36, 44 ms | 1,263, 1,502 |

| One process at the station, 200,000 pending, one run | First claim | 1 worker | 100 workers |
|---|---|---|---|
| Python | 36 ms | 156 tasks/s, formerly 43 | 1,084 tasks/s |
| TypeScript | 42 ms | 143 tasks/s | 1,073 tasks/s |

A heap in place of the sort, together with fetching the circle's secret and the station's clock beside the proposal, took the first claim at
200,000 pending from 67, 56 and 67 ms to 53, 53 and 69 ms, in alternate runs. The rate fell by 2%, from 7,078–7,221 to 6,968–7,065.
The two changes were not timed separately.

Both targets are missed: 50 ms, and 10,000 tasks/s. A task is four events and seven writes of the state map, and its worker waits for a read and
two commits. During the drain, four threads with a process's own name used 83% to 100% of a core, probably the three leaders' event loops and one more.
No apply thread exceeded 42%, and no read thread 15%, so neither the reducer nor the queue's index sets the limit. The profile of those
threads is flat: `memmove` 10%, signing 4%. The next step is to identify them and count their requests and wakeups per task. A completion
that also claims the next task would save a commit per task.

## Wrong guesses

- "Old programs do not meet policies." Any member can create an immutable record that looks like a task, and `claim_records` ended on its
  `not_author`. The SDKs now skip it.
- An offboarding took the holder's chain from the record's put. After `task.claim` that is the producer's, so it now finds the claim.
