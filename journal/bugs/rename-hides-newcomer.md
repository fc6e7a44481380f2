# A rename hid a newcomer's lost commits from a recovery

**Found by** a model that read [the check after a rotation](rotation-hides-rollback.md). The test is `recovery/rotation_after_rollback_ignores_renamed_newcomer`.

**How it showed.** A rolled-back station rotated its key, and the consortium renamed an organization that the station did not know. `recover` then exited with 0 without that organization's commit.

**Cause.** A membership's version served as the time of admission, and a rename or readmission sets it to the present.

**Fix.** A membership that replaces another has the lowest 10 bits of its version set. Such an organization counts as admitted before every rotation, and is asked once.

| Rejected | Because |
|---|---|
| A field for the first admission | Released nodes decode the signed statement strictly |
| The previous version plus one | An older copy of `consortium.json` would sign a version that nodes ignore, and a readmission must follow the withdrawal's time |
| Asking every newcomer | Any later member with the stolen key could halt the station |

**Cost.** A later member with a stolen retired key can halt the station once after its rename. The consortium's operator needs this release: an earlier one sets no bits.

## An admission just after renames

A model that read this fix found that each rename dates the next statement up to 1 s later. A rotation before that date did not ask the newcomer (`recovery/rotation_after_renames_ignores_newcomer`).
An admission that is dated over 100 ms ahead now gets the same bits. Ordering it only after the statements about its own name was rejected: an earlier holder's statement is no longer in the file, and could outrank it.
**Cost.** Such a newcomer is asked once, like a renamed one, and dates the next admission 1 s later in turn.
