# Skipped archive damage blocked the reports of members

**Found by** a tester (a model), on real processes.

**How it showed.** A realm had left the station and returned, and one of its archived objects was missing. `station recover --skip-archive` blamed a running member, and every realm shared with it stayed closed.

**Cause.** A report searches the archive for missing bodies, and that search ignored the skip. The command also sent the skip only if the adoption failed, which does not read the volumes that the backup lists.

**Fix.** The command always records the skip, and the search then passes damaged blocks, or a store that the adoption has skipped. Without the option, the command names the object.
`archive verify` likewise stopped at the first read error, and now reports that volume and continues.

**Tests.** `recovery_archive/skip_archive_blocked_by_returned_realm`, and `verification_and_body_search_continue_after_a_read_error` in the archive crate.

**Cost.** The status of a recovery has the new optional field `body_search_error`.
