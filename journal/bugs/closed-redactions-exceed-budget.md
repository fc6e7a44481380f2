# Redactions of a closed realm escaped every quota

**Found by** a model acting as tester: `peers/closed_redactions_exceed_budget`.

**How it showed.** A station listed redactions without end. A member with a budget of 32 MiB stored 98 MiB in 12 s, also with that station denied.

**Cause.** The fetch checked neither the budget nor the mirror policy, and the list did not count towards `max_bytes_per_station`.

**Fix.** Each page needs the policy's consent, the station's share of the disk and room for erasures, and counts towards both quotas. A page with invalid redactions logs one warning and delays the next by 1 s. While the list cannot be fetched, no denied body counts as gone.

**Tests.** The case, in which the quota ends the list, and `peers/closed_redactions_without_quota`, in which the budget does.

**Cost.** A realm that the policy or its share has stopped gets no more redactions, whether it is open or closed.

**A second fix.** The case failed 1 of 5 later runs: at 29 of 32 MiB the node refused its own organization's posts. Twenty more runs did not repeat that, but six that were measured stored 27 to 28.3 MiB despite a quota of 1 MB.
The quota was checked only every 2 s, and is now checked after each page (`byte_quota_stops_redactions_within_one_page`).
A share whose baseline included the output of a running compaction also took its end for a release, which by calculation let the station exceed 85% by 2% of that budget. A span now counts once (`disk_usage_counts_a_span_once_during_its_compaction`).
