# `person offboard --wait` returned before its last revocation had left

**Found by** CI, where `offboarding/first_backup_forgets_offboarded_address` failed once. Four other cases had the same exposure.

**How it showed.** The station was restored right after the command. The recovery asked for `--skip-revocations`, because one revocation had reached no peer.

**Cause.** The command waited for the person's revocation. It then issued a temporary key, ended the memberships and revoked that key, without waiting again.

**Fix.** If the first wait has reached every station, the command also waits for that revocation.

**Test.** `offboarding/wait_omits_temporary_key`.

**Cost.** One more round trip to the partners.

**Follow-up,** from a model's review. An error in the second wait ended the command without its report of the memberships, and "could not reach beta again" followed "stored by beta". The command now prints the report before it fails, and names the revocation that is missing. The test is `offboarding/failed_wait_discards_report`.
