# A successor's copy mixed two states, or was completed empty

**Found by** two model testers, in `realm continue` of commit 6a960ba3.

| Symptom | Cause | Test in `tests/cases/successors` |
|---|---|---|
| A resumed copy had half of a transaction | It skipped every key that the copy had | `resumed_copy_*`, `changed_original_is_reconciled` |
| So did one run with `--allow-differences` | It joined pages of different heads | `paged_copy_divides_transaction` |
| An invitation completed a circle without records | A second member stood for "the records are done" | `invitation_*` |
| A repetition restored a circle that all had left | Circles without members did not count as copies | `repetition_restores_abandoned_circle` |
| A late copy read as the copier's own put | A citation counted only up to the local head | `late_copy_is_attributed_to_copier` |
| nginx refused a batch | Batches had up to 3 MiB | `copy_exceeds_proxy_body_limit` |
| An offboarded person owned a copied circle | An offboarding needs the old station | `offboarded_person_is_copied` |

**Fix.** The copier makes its private copies equal to their originals, with deletions, and then asks its node whether any original has changed since the attempt began.
Only if none has does it set a mark in each copy's log. A second mark follows the members. That one check also covers transactions across circles, which a merge of each listing
with `record-changes` would not. A citation is recognized from the successor's log alone, by a bound of 2^24 commits.

**Cost.** One more event per circle, and one status request per person of the copier's organization. A circle that changes during each of three attempts is not copied.
One random nonce in 2^28 reads as an unverified citation. Another organization's offboarded persons are still copied: no other node knows of the offboarding.
