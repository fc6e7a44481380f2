# Redacted bodies stayed in `preserved/` for good

**Found by** a model, in the manual, which said so. `damage/preserved_files_keep_redacted_body` reproduces it.

**Cause.** A node that rejoins with a damaged ledger or log moves it aside, and nothing read it again.

**Options.** Deleting the files after some time loses what they were kept for. Searching them for each body that the ledger erases misses the redactions that arrive inside a snapshot.

**Fix.** After each change of the redactions, the node scans the preserved ledger and Raft segments with the readers that tolerate damage, and zeroes each body whose event its ledgers know as redacted or expired.
A pass takes at most a tenth of the time. It leaves a segment alone while the live log has a hard link to it.

**What remains.** A body whose event is unreadable cannot be identified (`damage/preserved_body_of_damaged_event_stays`).
The bodies of a realm that the station has transferred, and in which its organization is no member, are all erased (`damage/preserved_files_keep_transferred_bodies`).
