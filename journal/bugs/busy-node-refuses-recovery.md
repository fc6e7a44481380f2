# A busy node refused a recovering station for as long as its realm was busy

`check simulate --seed 3008 --transaction-rate 30` on `cdfaf84f`: a station lost its disks after it had transferred a realm, and its recovery never got the report of the new station's leader.
The recovery ended 3 s after the load. Until then `station recover` blamed damage, and offered to give up intact commits with `--reopen`. Real processes showed the same.

The leader of a relayed realm refuses pages to members, unless one has asked for the same commit for 4 s. A recovery used to repeat one request, and so got through.
Since the [search for an intact prefix](damaged-commit-fails-report.md), each refusal makes it ask for other commits, which restarts those 4 s.

| Option | Result |
|---|---|
| Count the 4 s per caller, whatever the commit | A member that follows slowly from another source would be served too |
| Retry the head for 4 s before the search | Delays each report of each busy realm |
| **Exempt a station up to the end of its last tenure** | The limit assumes that the caller has other sources, and a recovery must hear each node. The memory limits still apply |

My first guess was the refusal of commits with transactions to a peer that has not announced its support. Requests for much older commits failed too, which left the admission.
