# An interrupted duplicate approval left a live grant

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** The later of two concurrent approvals lost its connection after its grant. Every repetition skipped the address, and two persons had it. The duplicate outlived the other's offboarding.
- **Cause:** An approval revoked only a duplicate that it had issued in the same run, since an earlier one might be in use.
- **Fix:** The roster marks a grant as confirmed before its publication, so an unmarked one was never published. A repetition revokes that duplicate. A grant that version 0.2.0 issued counts as confirmed.
- **Cost:** None. The duplicate stays listed until the command is repeated, and nobody has its bundle.
- **Test:** `tests/cases/persons/interrupted_duplicate_keeps_live_grant.py`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
