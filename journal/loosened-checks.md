# Loosened checks and unexplained failures

A model that had not loosened these checks reviewed them. The ids are those of the list of known bugs at 3790743.
A simulated seed has another schedule on each source version, and a real one never fixes timing. So a seed that passes again does not prove its old fix.

## Checks

| Id | The loose form | Verdict |
|---|---|---|
| K98 | `gone` for a redacted body | Restored by fca1539c |
| K99 | A required voter's latently damaged disk is replaced before a scenario | **Kept.** The scenarios stop a minority and then require commits. P1 counts a node with unread damage as a further fault, so the strict form requires commits without a majority. Without the replacement, seed 401117 and 60 simulated seeds passed: it fails only if the node finds the damage during the scenario |
| K100 | A redaction in the wrong circle passes if it covers an edit | **Tightened.** The exemption hid a bug, a receipt for a post that stayed readable. The post must now be redacted already, whichever of the two commits first. The original form is wrong, because nothing else erases that edit |
| K101 | Three attempts after an election; mocks repeat messages and do not gossip | **Kept.** An election ends a session, and no promise forbids one. Three of the four steps also run once on one node, and a safety violation is never repeated. No step was repeated in 3 full runs, at a load average near 70 on 32 cores. Mocks repeated 4 messages that an ended session had not confirmed, as real peers do. `gossip_flood` covers gossip |
| K102 | No scenario for a bundle in a proof; receipts checked only by the SDK | Both are strict: `proof_discloses_no_foreign_bundle`, and `forged_receipt_is_not_reported`, which bypasses the SDK's check |
| K103 | `unknown_evidence` from another organization; limits on what overlaps a restore | **Kept.** P7 states the first: without the bundle, a node cannot tell the signer's organization. None of 67 such answers in four histories was for a confirmed event. A mirror is not synced per commit, so without a surviving follower the last commits may have no copy. Without that protection, 60 simulated seeds passed, and 10 with short disks |
| K104 | The promise check's loosened rules | **Kept**, judged from the checks' reports, since their harness is not in the project. `docs/api.md` allowed `gone` for a body that the station has lost before the first run (f68930d6), and the rule permits only a body that no member could return. The cursor `0.0` is a constant, so it reveals nothing. The transfer rule followed a change of behaviour (fd7b847e), but it allows a retired key's acceptance without requiring the new station's confirmation. `station_orders_no_transfer_that_a_retired_key_has_accepted` requires the refusal. The four runs that were partly or wholly unjudged stay so: three of them were at 643769e, and the last restore with an archive (seed 1814) is no evidence |
| K105 | The simulation misses some undone fixes | Still true. The planted races were not run again |
| K106 | The injected power loss omits renames, directories, archives and exports | The injection is unchanged. A new case checks those syncs with strace, and found [a bug](bugs/unsynced-directories.md). It does not check that a file's content is synced before its rename |
| K107 | Changed measurements of benchmarks | **Kept**, by reading; no benchmark was run. The revocations' own thread removes the generator's backlog from their latency, so earlier figures are not comparable. `docs/benchmarks.md` describes that thread. The larger retry window only raised the offered load, and the SDK's own window has since replaced it. The lower base rate of `overload.toml` had also cut its peaks, which 45797d26 restored. A dead source excuses the whole failover limit of 2 s, although the measured failover took 0.8 s, so `live_p99_ratio` misses a slowdown within that time. `is_failover_within_limit` judges the failover itself. `docs/performance.md` reports the overload's revocations and the dead source's latency as missed targets |
| K108 | A display name's removal was not asserted | Restored by 14688580 |
| K109 | Ignored and missing tests | CI installs the tools of the ignored system tests. `v9_limits_the_records_of_a_realm` tests the limit of records. CI compares 150 fixed batches of signatures, and the random ones remain a manual command, which was not run. `use_platform_credentials` remains untested, because it can contact a metadata service |

## Failures

| Id | Verdict |
|---|---|
| K84 | Simulated seeds 243, 1617 and 2955 pass. The wider runs below found [one new bug](bugs/removed-node-pins-log.md) |
| K87 | Open. The check's clients do not convert tokens. 8f912919 made them do so, and 20 simulated and 9 real runs with a new generation passed. An independent model found that the check then accepted a needless generation and a stream's invalid cursor, and that existing seeds got other schedules, so that part was undone. A next attempt must accept a generation only after a restore that needs one |
| K91 | Simulated seeds 218, 1170 and 8375 pass with the default schedule, as do real seeds 400117 and 400339. The new case covers the directory syncs. The other fixes got no new test |
| K95 | Not reproduced, so the causes remain inferred. Byzantine seeds 1, 2 and 7 pass, as do 10 seeds each of `withholding_relay_is_bypassed` and `resume_undoes_no_commit`, and one run of the `dev` tests |
| K86 | Its run was not repeated. No run below left a redacted body in a ledger after a transfer |
| K90 | See [bugs/request-order.md](bugs/request-order.md). No run below reordered a batch |
| K92 | Fixed: [bugs/repeated-recover-demands-key.md](bugs/repeated-recover-demands-key.md) |
| K93 | Explained by reading: [bugs/retry-without-receipt.md](bugs/retry-without-receipt.md) |
| K85, K88, K89, K94, K96, K97 | Not repeated here, and still unexplained. Most need an idle machine or an hour |

## Runs

| Build | Check | Passed |
|---|---|---|
| f54b23a7 | `simulate --max-overlap 24`, seeds 1 to 400 | 399. Seed 56 showed the new bug |
| f54b23a7 | `faults`, seeds 400117, 400141, 400226 and 401117 | 4 |
| 8f912919 before its rebase | `simulate`, seeds 1 to 200 | 200 |
| The same | `simulate --max-overlap 24`, seeds 401 to 480 | 80 |
| The same | `faults`, seed 400141, with the tightened rule | 1 |
