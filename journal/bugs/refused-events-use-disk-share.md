# Refused events used up an organization's disk share

**Found by** a model acting as tester, in a review of af8d250: `disk/refused_events_use_disk_share`.

**How it showed.** At 83% of a station's budget, about 200 `version_conflict`s for a record of 64 KiB left their organization unable to post 5 bytes.

**Cause.** The station counted each event before its verdict.

**Fix.** It counts the entries of the applied commits.

**Test.** The case.

**Cost.** The proposals in flight can exceed a share. Refused events occupy the Raft log until it is truncated, and count against no share.
