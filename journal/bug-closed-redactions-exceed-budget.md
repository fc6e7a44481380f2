# Redactions of a closed realm escaped every quota

**Found by** a model acting as tester: `peers/closed_redactions_exceed_budget`.

**How it showed.** A station listed redactions without end. A member with a budget of 32 MiB stored 98 MiB in 12 s, also with that station denied.

**Cause.** The fetch checked neither the budget nor the mirror policy, and the list did not count towards `max_bytes_per_station`.

**Fix.** Each page needs the policy's consent, the station's share of the disk and room for erasures, and counts towards both quotas. A page with invalid redactions logs one warning and delays the next by 1 s. While the list cannot be fetched, no denied body counts as gone.

**Test.** The case.

**Cost.** A realm that the policy or its share has stopped gets no more redactions, whether it is open or closed.

**Still open.** The case failed 1 of 5 later runs, on a loaded machine. The node stayed within its budget of 32 MiB, but at 29 MiB it refused its own organization's posts. The cause was not examined.
