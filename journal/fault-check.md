# The fault check

## Problem

P1 to P7 need evidence that does not rest on the servers' own logic. The check was written from the promises, the documentation and the public
APIs, without reading how the verifier, station, consensus or federation work.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What is the truth? | Each realm's log, read through a last event that is signed after every other observation. All else must agree with it | A linearizability search: receipts already give the order, so one pass suffices |
| Revocation rules, when clients never see admissions | The signing time of an earlier entry is a lower bound for the frontier and for the time of ordering | Parsing admissions, which would trust the servers' checkpoints |
| Uniform or scripted faults? | Both: scripts open 60% of the episodes | Uniform only: it missed a planted bug (below) |
| How many damaged disks? | A minority, and a flipped bit counts until that disk is replaced | Resetting the count after each episode: unread damage plus a later wipe would exceed the promise |

## Planted bugs

| Bug | Rules that reported it |
|---|---|
| `answer_before_replication` | P1 `fork`, `lost_event`, `lost_commit`, and others |
| `admit_without_read_index` | P5 `read_after_revocation`. No revoked write committed in these runs, so only a unit test shows `commit_after_revocation` failing |
| `skip_v5` | P5 `stored_revocation_ignored`, P3 `revoked_at_frontier` |
| `vote_with_empty_disk` | P4 `success_without_majority`; in one of two runs also P2 `different_digests` |

Two guesses were wrong. Random partitions did not expose `answer_before_replication` as lost data: some runs passed, and others ended in a panic or
a halted station. It needs a leader that still passes read barriers but replicates slowly, which became `slow_leader_loss`. And `vote_with_empty_disk`
was expected to show as a lost event, but the realm's final log could no longer be read, so the rule about a lost majority reports it.

## Runs

Each seed ran for 30 s on a development-profile build. "Dense" is four schedules: all kinds with up to 30 faults in an episode; operator
procedures with crashes; disk faults; transfers with crashes.

| Build | Schedule | Passed | Faults | Committed events |
|---|---|---|---|---|
| Before the fixes | Default | 189 of 190 | 2,737 | 647,000 |
| Before the fixes | Dense | 352 of 360 | 10,780 | 1,222,000 |
| 0752576 | Default, seeds 30000 to 30199 | 200 of 200 | 4,025 | 673,000 |
| 0752576 | Dense | 99 of 100 | 3,877 | 322,000 |

Before the fixes, 11 nodes on separate machines also passed two runs: 34,418 events with 8 real power losses (single nodes, a station, all nodes) and
5 partitions, and 100,143 events with a 10 s and a 5-minute partition.

## Findings

| Seeds | Finding | Result |
|---|---|---|
| 13301, 13305 | After a realm moved A to B to A, a restarted node of B saw a mirror that ended in the first transfer, and took the realm over again. Two stations ordered one realm. No fork was recorded, but only because the events that B judged had newer bases | Fixed: the end of the last tenure is in the replicated state |
| 11259 | A restored station took a transferred realm back from the stale copy of a removed member | The same fix. The `former_station` test failed or timed out in 5 of 10 runs before it, and in none of 12 after |
| 13301 and others | A plain kill made a node discard the end of its mirror | Fixed in the ledger's replay |
| 1153, 11291, 11303 | `station recover` timed out although the station had recovered | Fixed |
| 11318, 12317 | During a disk fault, the signer's own organization gave the permanent refusal `unknown_evidence` for a confirmed grant | Fixed: storage errors are retryable |
| 41001 | After a transfer away and a recovery of the former station, followers that lost their disks stopped mirroring that realm | Fixed: the recovered station had certified its successor's commits in history pages, which receivers refuse, and had not released the realm |
| 4002 | Catch-up took 30.8 s | The test machine stalled for about 25 s, as three simultaneous runs showed |

The default schedule reported only the timeout of `station recover`. The serious bugs needed two procedures on one realm, which a uniform draw over
34 kinds rarely gives in 30 s. So also run narrow schedules, such as:

```sh
scripts/check-fault-seeds 1 100 results --max-overlap 4 --kinds realm_transfer,station_restore,kill_leader,wiped_disk,stale_disk
```

One rule was relaxed after the first runs: a node of another organization may answer `unknown_evidence`, because without the bundle it cannot tell
where to forward an event.

## The repeat at `483e771`

No rule of P1 to P7 failed: 11 separate machines with 5 partitions and 7 power losses, 216 default seeds and 192 dense ones.
Seeds 81175 and 92046 failed the liveness rule: after a node discarded the end of its mirror log, a body stayed `unavailable`.

## Missing bodies

The federation layer recorded an incomplete circle after the commits that lacked its bodies. Reading the code gave four ways to lose that record:
a truncated tail or a checkpoint between the two, a write that failed on a full disk, and a mirror reset that the layer noticed up to 2 s late.
The two seeds were not reproduced; their logs fit the first.

| Option | Verdict |
|---|---|
| Write the record before the commits | Rejected without building it: any member could make a node write records for runs that then fail, and the other races stay |
| Derive the set in the ledger while it indexes each entry, and save it with checkpoints | Chosen. Tail replay uses the same code, so no ordering is left to get wrong, and no record or flush is needed |

`missing_bodies_are_known_wherever_the_tail_is_truncated` cuts the log every 150 bytes.

## Intermittent test failures

Four of these were defects of the product. Two earlier changes to the mocks, which stopped their gossip and made them subscribe again, did not
address the first one. A node pushes to a peer whether or not it has subscribed, so the second had no effect and was removed.

| Symptom | Cause and evidence | Fix |
|---|---|---|
| `circle_bodies_stay_in_circle`: a commit is never pushed | **Product.** A member that entered the directory by connecting joined its realms' audiences up to 250 ms after its heads were listed. The scenario alone on a release build, which is faster, failed 6 of 16 runs. Load was a wrong guess | Join the audiences when the session opens. 0 of 32 runs failed on a development build |
| `rotations_fail_no_write...`: a member is `diverged` | **Product.** The station committed between `request-key --resume` and `install-key`. The verdict depended on whether the `Resume` or the next commit arrived first | The member asks the station to certify its head under the new key |
| `check faults --seed 2`: a restored station lacks a body, in 3 of 24 runs | **Product.** It imported a realm from the first peer that answered, which was outside the circle, and never asked the others | Each peer is asked for the missing bodies before it counts as reported |
| The example agent finds no circle `tasks` | **Product.** A circle's name is a body, which is fetched after its first member has joined | The listing waits for it |
| `withholding_relay_is_bypassed`, `resume_undoes_no_commit`, a dropped proof | Mocks sent each message once. With logging, every full run showed a session that ended with unconfirmed messages. The relay failures with logs stop at a commit that fits a mock's first message, when both ends can dial at once. The other two left no logs, so their cause is inferred | Mocks repeat unconfirmed messages |
| `oversized_frames`, `withholding_relay_is_bypassed`, `reversed_runs_apply_in_order`: 10 of 60 runs, three at a time on 2 cores | They need one unbroken session. The target had an election in all 8 failed runs that were examined, and in none of 28 passed ones | They run once against one node, and against three nodes with a repeat only after an election |
| `bench run`: one `unknown_grant` | The generator revoked an agent and its person at once | It expects that answer |
| "Address already in use" | Detached nodes and `bench part` hold no port reservation, and drew from the common range. Inferred from the code | Separate ranges |

## A revocation lost in a restore

`station_restore` revoked one key with `--wait` and then committed more events, so three routes carried that revocation. It now also revokes a
key while the federation is idle, and restarts the peers' leaders. The planted bug `skip_idle_notice` is the defect that the check had missed. It no longer breaks P5: the archive returns those revocations, and a station without one refuses to sign. The script therefore expects a failure of liveness, with seed 3, which has no archive there. An independent reader calls that weaker, since any timeout counts. `bodies_from_first_peer` was missed in 400 seeds, for a cause that is unknown, and the search for `denial_by_mirror` was stopped after 40 minutes without a find.

## Errors that a node hides

A node that finds its mirror corrupt fetches it again, so a defect that corrupts it passed the check. The check now reads the node logs, and
fails on a ledger failure without a disk fault. Its first version reported 64 false failures in 366 seeds: after an injected power loss the process
lives on briefly and reads its truncated files.

The same run found that **a snapshot spread unread damage** (seeds 110101, 112082, 112097). One flipped bit on the leader replaced a lagging
follower's intact copy. In 110101 both then discarded their data, and the station needed a forced recovery. The leader now verifies a snapshot before it is
installed. It hands over leadership and keeps its data: discarding it would cost the majority whenever the target is an empty replacement.

## A commit that only the next gateway has

In seed 100048 a follower stayed behind for 30.3 s, until a nearly idle realm's next commit. The gateway had copied a commit to one sibling and
then lost power. That sibling became the gateway, needed nothing from the station, and had kept its session with the follower, so nobody listed heads.
A gateway now lists them within 2 s if it holds commits that came from a sibling.

## Runs after these fixes

All on development-profile builds, on virtual machines of 2 or 4 cores.

| Build | Check | Passed |
|---|---|---|
| Just before 7ed189e | `check faults`, default schedule | 144 of 144 |
| The same | `check faults`, dense schedules | 288 of 288 |
| The same | `check byzantine`, six at a time on 4 cores | 24 of 24 |
| The same | `check byzantine`, two at a time on 2 cores, with the leader stopped for 2 s up to twice | 31 of 31 |
| The same | The system tests, eight at a time on 2 cores | 10 of 10 runs |
| b19e306 | `check faults`, default and dense schedules | 199 of 200, and 160 of 160 |
| The same | `check byzantine`, three at a time on 2 cores | 46 of 48 |
| The same | The system tests, eight at a time on 2 cores | 12 of 14 runs |

| Failure at b19e306 | Cause | Fix |
|---|---|---|
| Seed 140401: a node exited after the heal | The injected disk failed a delayed fsync although its fault had been removed | It reads the faults after the delay |
| `notice_ends_events_in_flight`, three times: no answer | **Product.** A station tried each notice once. The first guess, a timeout of the evidence request, was logged once in 40 runs. In the failed runs the leader had lacked a majority for a moment, without an election | It retries for about 13 s |
| `withholding_relay_is_bypassed`, once, without an election | Not logged. Reading found two races: a pulled commit was visible before it was recorded as pulled, and a mock could answer a `Subscribe` with the head before it announced it as relayed | Both closed |

With these fixes `check byzantine` passed 48 of 48 seeds, three at a time on 2 cores of a busy machine.
Those runs allowed 10 attempts for a step that an election interrupts. That limit had been raised from 3 after failures under CPU starvation, so it is 3 again.

## Races in `dev`, and damage in backups

The `dev` system test failed once without a log. Reading found three races, of which the first two were reproduced. Which one caused that failure is unknown.

| Race | Fix |
|---|---|
| Looking up a data directory's owner takes a shared lock, which made a starting node exit with "in use" | A node retries the lock for 2 s |
| `dev up` took a killed node that still held its lock for a running one, and waited 60 s for it | It starts a node whenever that has no process |
| Nothing reserves the ports of a stopped `dev` node, so the tutorial test could draw them | Tests with a `dev` federation run one at a time |

A backup copied unread damage as a snapshot had, and reported "wrote and verified", because its hash covers the damaged bytes. The node now scrubs first.

## A sibling's claim blocked an unknown realm

In seed 300073 on `634a77f`, no node of one organization got a realm back after a power loss. Restarting the saved nodes showed that a follower announced nine commits and could not
serve them, probably because their certificate was lost. Its claim outranked the station's, which counts as authoritative only once the genesis is known,
and an unknown realm has no fallback sources. A claim on an unknown realm now loses its preference after one failure. A test sends such a claim, and times out without the fix.

In seed 300075, a node exited on an injected fsync failure after that fault was removed, and the check reported the exit. No promise was violated. By reading, the failed fsync of a log segment that is prepared in the background was reported only at the next rotation. That segment holds no entry, so the writer now allocates it again. A failed deletion still stops the node, but at the next batch.

## Procedures that overlap

Independent checks of 747dab0 found faults where transfer, restore, rotation and retention meet. This check had passed hundreds of seeds there, because each procedure ran alone
on a healthy federation, realms fitted one history page, and no rule compared a node's answers over time.

| Question | Choice | Rejected |
|---|---|---|
| How does a procedure survive faults? | It is a concurrent task that repeats each CLI step, and fails 60 s after the heal | A fixed timeout per step: it would depend on the length of the episode |
| How does a station change size with a fixed list of nodes? | Its last nodes leave and join again at their addresses | Spare nodes: every rule about catching up would need a membership history |
| What may overlap a restore? | Everything but damage to that station, changes of nodes, and the end of one follower at each peer | No limit: mirrors are not durable, so the promise itself would be exceeded |
| How is erasure judged in 30 s? | Each body has a serial number. The run scans the files until the due bodies are gone, for at most 80 s | A fixed wait of 80 s in every run |
| How often do procedures meet? | 40% of the episodes weight them six times | A uniform draw, which had rarely given two on one realm |

### Every run

"Dense" has only transfers, restores, rotations, resizes, leader kills, power losses, wiped and stale disks, and partitions of organizations. Most runs used an optimized build
with debug assertions, 7 to 10 at a time on 8 cores. Sets of at most 20 seeds used a development build on a shared machine.

| Build | Schedule | Seeds | Passed | Failed |
|---|---|---|---|---|
| 64b4bac, before the read gate | Default | 400001 to 400015, 400022 to 400034 | 1 of 28 | Nearly all on a missing rule for `invalid_request`. Also the known faults: older states, a member told `unknown_realm`, a redacted body served, redacted bodies on a former station's disk (400014, 400023), and no status for expired bodies. In 400015 a repeated join took the next index, which the procedure now handles |
| ec74872 | Default, 8 s | 1 to 3 | 3 of 3 | |
| ec74872 | Default | 400101 to 400156 | 44 of 56 | 400112, 400117, 400126, 400141, and eight with retention, before the status `gone` |
| 1baefc3 | Default | 400201 to 400270 | 65 of 70 | 400221, 400226, 400228, 400243, 400257 |
| 1baefc3 | Dense | 400301 to 400342 | 38 of 42 | 400308, 400322, 400328, 400339 |
| 7fbf4f1 | The planted bugs' control runs | 2 | 4 of 5 | `in_flight_revocation` |
| 05e8f92 with the next three fixes | Dense | 400401 to 400456 | 55 of 56 | 400437 |
| The same | Default | 400501 to 400570 | 70 of 70 | |
| aa44b16 | Default | 400601 to 400610, 400701 to 400798 | 108 of 108 | |
| aa44b16 | Up to 24 faults in an episode | 400801 to 400856 | 56 of 56 | |
| 12e2ac3 | The planted bugs' control runs | 2 | 5 of 5, and all five bugs were caught | |
| 478ad78 with the first fix of batch order | Default | 400901 to 400998 | 98 of 98 | |
| f457749 | Default | 401001 to 401200 | 197 of 200 | 401063, 401117, 401184 |
| f457749 | Procedures with process, disk and network faults | 401301 to 401316 | 16 of 16 | |
| 0af5372 | Default, stopped early for the next fix | From 401401 and from 401501 | 68 of 68 | |
| 0af5372 | Damaged files with scripted losses of a majority | 401701 to 401712 | 12 of 12 | |
| **039b41f** | Default | 401801 to 402000 | **200 of 200** | |
| 039b41f | Transfers, rotations and partitions at three times the load | 402101 to 402118 | 18 of 18 | |

The first 180 of those 200 seeds had 3,256 faults and 667,000 committed events, and their longest catch-up took 3.6 s.

| Seeds | Cause | Fix |
|---|---|---|
| 400112, 400126, 400221, 400243 | **Product.** Subscriptions did not raise the read gate's floor | dc5b06a |
| 400257, 400308, 400322, 400328, 400339 | **Product.** A restored former station replayed its own tenure from a peer outside a circle. It took its siblings' mirrors for the realm's station, because they serve stored certificates, and marked the bodies gone. The first guess, a denial by the real station, came from record values that only looked gone because their circle's secret was. 400339 has the same symptom and was not examined | A denial needs a node that governs the commit and can sign |
| The control run | **Product.** By reading, since its history was not kept: revoking an agent through an expired grant did not log that grant, so 20 events on a slow link committed after `--wait` | The named grant is logged too |
| 400117 | **Product.** A misdirected redaction was the new station's first commit. By reading, intake looked for the post before the import was applied | It looks in the mirror too. Only the check's rule tests this |
| 400437 | **Product.** A repeated `station recover` halted the station just after the first one's key had committed | The declaration names its key epoch. If the whole recovery ends between the command's status read and its declaration, it still asks for a new key |
| 400228 | **Product.** A resent batch committed a deletion that the first attempt had refused, behind the batch's later events | [batch-order.md](batch-order.md) |
| 401063, 401184 | **Product.** The same inversion across a transfer, which the first fix missed | [batch-order.md](batch-order.md) |
| 401117 | **Scenario.** A node found a flipped bit and left the voters just before `empty_voter` cut off another node, so it required commits without a majority | Scenarios that stop an intact node first replace disks with latent damage |
| 400141 | **Rule.** The station accepts a redaction in the wrong circle if an edit is there too, since nothing else erases that edit | The rule exempts it |
| 400226 | **Rule.** A station that has applied a redaction denies the body, so a lagging member rightly says `gone` | The rule allows `gone` for a redacted message |

## A repeated forced recovery

Seed 403122 failed on 65d3638. A forced recovery's seed lost power, and the command was repeated just as a partition healed. The two empty nodes joined the first lineage while the seed replaced it
with a second, so the station had no leader, and the command asked for `--restored`. Nothing was lost. An empty replica now retires when a running sibling has a later generation. The race lasts
milliseconds, so a unit test of the decision covers it and the seed does not reproduce it on demand.

Two more of those 200 seeds failed, both on narrow timing:

| Seed | Fault | Fix |
|---|---|---|
| 403060 | A snapshot's sender died during the transfer, and the target then led. `incoming/` kept 649 erased bodies | The target removes it after 30 s without a chunk |
| 403103 | `node remove` reached a node 13 ms after its start. It listed no members yet, so it removed both siblings from the directory only, and the station lost its majority | Only a recovering node does that, and only for a node that is not connected |

On 4f436f8, 199 of seeds 404001 to 404200 passed. Seed 404163 reported `removed_node_votes`, although no removed node voted: a node that was installing a snapshot gave a status with the snapshot's members,
`applied_index` 646 and `last_log_index` 632, from which the rule dated the removal too early. The status now never has a log end below its applied index. The rule is unchanged. On d19adf6, seeds 405001 to 405200 all passed.
