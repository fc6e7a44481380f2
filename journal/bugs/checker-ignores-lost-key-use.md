# The checker called a refusal unfounded whose cause was in a lost commit

**Found by** `check simulate`, as `unfounded_refusal` with `duplicate_transaction`. The history has a receipt for the key's first use, in a commit that a restore then lost, so the refusal was right.

**Cause.** The checker looked for the key only in the final log.

**Fix.** A refusal also has a cause if a station was on a lost branch during the request, and an earlier event outside the final log has that key and a fitting fingerprint. The test is `key_of_a_lost_commit_justifies_a_refusal_only_before_the_loss`.
