# The kept copy of a lost transfer retains a redacted body

**Found by** a tester who read [the fix that keeps this copy](lost-transfer-loses-archived-body.md).

**How it showed.** Both stations of a lost transfer were restored. The realm's station recovered with `--skip-unreachable --reopen-all`, and a post was then redacted. The other station served it as `redacted`, but 60 s later its archive and governed ledger still had the text, and `doctor` reported its realms as `ok`. The build before that fix passes, since it deletes the copy at once.

**Cause.** `confirm_release` keeps the copy until the realm's station has no unfinished recovery, which lasts until each silent organization has reported or is withdrawn. Later redactions reach only the mirror, and no erasure applies them to the copy or its archive.

**Fix.** Open. Apply the mirror's redactions to the kept copy. Reverting the earlier fix would lose private bodies again.

**Test.** `recovery_transfer/kept_copy_retains_redacted_body`.
