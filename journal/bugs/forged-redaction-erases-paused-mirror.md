# A lying station could erase a paused mirror's bodies

**Found by** the model that wrote the [scan of missed commits](paused-mirror-keeps-redacted-text.md), by reading. A model acting as a tester showed it: five redactions with a wrong signature, or signed by an outsider, a reader, a removed admin and a demoted one, all took effect.

**Cause.** The scan checked only the station's certificate.

**Fix.** It verifies each redaction's signature, admission and delegation chain, and judges its signer by the stored state. A missed removal or demotion ends the right, and a missed grant of one counts only if it is [verified too](paused-mirror-forgets-its-pause.md).
The write that frees a record's value is verified likewise, with the record's version and policies. A body whose redaction fails stays in the files, and no body of a paused realm is served.

**Test.** `peers/forged_redaction_erases_paused_mirror`. No test forges a record write.

**Cost.** One verification per missed redaction and change of membership, and per write to a stored record until one is valid. A page waits while its evidence cannot be fetched.
These valid redactions reach the files only when the pause ends: those whose evidence exceeds the quota.

**Not checked.** The basis of a redaction or appointment (`peers/paused_mirror_ignores_unknown_basis`), a record's hold, and a revocation that only another missed entry carries. A station can therefore carry out a redaction that an entitled person has signed, their organization has admitted, and no valid commit could hold.
