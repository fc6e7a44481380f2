# Errors and heads revealed what the reader may not know

**Found by** models acting as testers.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `privacy/refusal_shows_record_to_write_only_agent` | A failed precondition named the record's version, holder and hold | The reducer's messages reached the submitter unfiltered | `restrict_refusal` limits every verdict of the station and of `explain` |
| `privacy/removed_member_learns_head`, `privacy/removed_member_learns_mirror_head` | A removed member found the head's number by varying `min_commit`, a cursor or a basis | The wait's failure and rule V6 were reported before membership was checked | The same for writes. Reads and subscriptions refuse an outsider before they wait, on a mirror at the station's head |
| `privacy/agent_learns_memberships` | An agent learned its person's role in circles outside its scope | Membership and role were checked before scope | The same for writes. `check_read` checks the scope first |
| `privacy/head_shows_time_of_hidden_event` | A page's `head.timestamp` was the time of a hidden event | A page returned the realm's head | It is then the time of the page's newest event, or 0 |

Which entries are valid, and the verdict on a certified commit, have not changed.

**Cost.** A non-member's read that names a commit costs a mirror one call to the station, and up to 2 s. The mirror trusts that head, so a former station that was rolled back can make it refuse a new member who passes `min_commit`. A page reads the head commit if the reader cannot read every circle.

**What remains.**

| Leak | Why |
|---|---|
| `head.timestamp` of other routes is the last commit's time | Every member may see the head, and can time it by polling |
| A write-only agent can test a version by the code | That is what a conditional write reports |
| The duration of a first filtered search grows with all events, hidden ones too | A limit: see [refusals-of-a-mirror.md](../refusals-of-a-mirror.md) |
| A 0.1 client's `invite` opens the circles above a nested one | Its requests equal deliberate additions; see [client-defaults.md](../client-defaults.md) |
