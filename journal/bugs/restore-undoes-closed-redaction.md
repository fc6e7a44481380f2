# A restore undid a redaction in a closed realm

**Found by** a model's review, and reproduced by a model acting as tester: `recovery_archive/restore_undoes_closed_redaction`.

**How it showed.** The restored station served the text again, while a connected member answered `redacted`.

**Cause.** Such a redaction is in a list beside the log. Only the station served that list, and a recovery never asked for it.

**Fix.** A member's node serves its list to the realm's station. A recovery reads it from every node before the member counts as reported, judges each entry as a member does, and replicates the valid ones.

**Cost.** One call for each closed realm and member node.

**Test.** `restore::revocations::recovery_takes_the_redactions_of_a_closed_realm_back_from_a_member`, and the case.

**What remains.** The list is not in the archive, so a closed realm without a member elsewhere has no other copy of it.

**Open at the time.** A member of version 0.2.0 serves its mirror's list only to its siblings, so a recovery undoes a redaction that only such members hold (`upgrade/released_member_withholds_closed_redaction`, expected to fail).

No fix is possible while those members run 0.2.0. That version answers another organization only from its governed ledger, so the signed redaction cannot be obtained. The absence of a body at a member proves nothing, and erasing on that word would let any member destroy a message.
Asking such a member again after its upgrade would repair the station later, and is not implemented.

**Since then.** `upgrade/released_member_withholds_closed_redaction` passes, and is no longer expected to fail.
