# The checker misjudges lost commits in a repeated restore

**Found by** a model that ran `realmlog check faults --seed 2 --duration 30` on a loaded machine. Another model analysed the histories.

The reported forks are errors of the checker. The refused member very likely is one too, but that run's history was not kept.
Both gaps were in `checker/lost_history`, and already in 8f410c18.

## `P1 fork`, `P2 different_digests` and `P2 older_state`

**How it showed.** In three runs at a load average of up to 450, the fifth recovery of `repeated_restore` timed out, so alpha's realms got no final log. The check reported that, and also 1,096 to 2,472 violations of these rules.

**Cause.** All five losses of each run were recorded. But `Branches::build` finds a loss's first reused number in the final log. For a realm without one, no commit counts as lost, and the rules compare the lost commits with their replacements.

**Evidence.** A separate script compared all receipts, heads, pages and applied commits. These are all numbers with two digests in realms without a final log. Times are seconds of the run.

| Run (backup at) | Realm | Commits | First seen | Loss (its end) | Replacements seen from |
|---|---|---|---|---|---|
| 1 (39.8) | `7c60d6fe` | 388 to 392 | 44.2 to 44.6 | First (46.1) | 59.9 |
| | `7c60d6fe` | 561 to 569 | 70.2 to 71.9 | Second (73.7) | 114.1 |
| | `6da95b64` | 134 | 72.5 | Second (73.7) | 114.1 |
| 2 (42.0) | `59d8e985` | 350 to 357 | 45.5 to 48.8 | First (50.0) | 64.4 |
| | `59d8e985` | 580 to 586 | 76.3 to 77.6 | Second (78.8) | 120.9 |
| 3 (61.9) | `446c1106` | 629 to 634 | 66.1 to 67.4 | First (68.6) | 82.9 |
| | `446c1106` | 798 to 813 | 90.1 to 91.5 | Second (93.4) | 137.3 |

Each earlier commit was first seen after the backup and at most 4.5 s before a declared loss. No node of another organization applied or served it, and no request that began after the loss saw it.
No number has two hashes or digests between two losses, and no node of alpha went back between two losses. The examples of `older_state` in run 3 compare the new commits 798 and 811 with the lost 810 and 813.
P1 permits these losses. The script did not read the archives.

## `P2 member_refused`

**How it showed.** In a run that completed, alpha-2 answered `not_realm_member` twice at 83.19 s, after it had served commit 659 of realm `471044a5`. Each answer took under 1 ms.

**Likely cause.** The checker removes the receipts and reads of lost commits, but keeps refusals, and judges them by the final log. If a lost commit removes a person, the station rightly refuses that person, whom the final log shows as a member throughout.

| Evidence | Meaning |
|---|---|
| The next loss ended at 85.12 s, so the disks were destroyed by 83.9 s | The refusals came within the last second before that. Alpha is cut off for up to 3 s before a loss, and confirms commits that it then loses |
| Only the hot realm has that many commits, and alpha governs it. A mirror would first have asked the station | The station answered from its own state |
| The second read began 56 µs after the first ended | That is the pair of `read_random_page`, whose readers include the persons that the load adds and removes |

The removal itself was not seen. A refusal without a lost removal of that person would be a real violation.

## The timeouts

The last recovery did not end within 60 s in any of the three runs. Alpha's nodes took up to 56 s to join and kept losing their leader. Two simultaneous runs, labelled as the starting build, were stalled at the same step when they were interrupted. Starvation is the likely cause, and was not isolated.

## Fix and test

The checker accepts `not_realm_member` on a lost branch if the final log lacks an earlier removal of that person. It ignores what a lost station reported between its backup and its last loss in a realm without a final log, which fails the run anyway.
Without the fix, `lost_removal_justifies_a_refusal_only_of_that_person_and_before_the_loss` and `lost_commit_of_a_realm_without_a_final_log_is_no_fork` get the reported rules.
The false refusal could also fail `--seed 2 --duration 10` in `fault_check.rs`, which has the same episode.
