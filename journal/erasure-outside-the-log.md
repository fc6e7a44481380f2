# Erasing record values, closed realms and expired bodies

## Problem

A redaction reached only messages of open realms, and retention only the node that had it set. Peers of version 0.2 must keep accepting every commit.
Only the chosen options were built.

## Record values

| Option | Assessment |
|---|---|
| A new action | Needs `rules_version` 2, so every member must upgrade first |
| Erase every value when it is replaced | Destroys the history that audits and subscribers read |
| **Let `message.redact` name a record write** | It is already valid, and old peers ignore it |

A current value is exempt in an open realm. Otherwise the permission to redact would also destroy live data, which `record.put` and its holds guard.

## Closed realms

| Option | Assessment |
|---|---|
| Allow the commit | An old member would quarantine the realm, with a valid proof |
| Allow it in `rules_version` 2 | A closed realm cannot upgrade, so the existing ones would stay unerasable |
| An operator's command on each node | Nobody can make 300 operators run it |
| **Store the refused redaction beside the log** | `realm_closed` is the last verdict that a redaction can get, so the existing pipeline has already checked everything else |

Members judge each item against the closed state, so a station cannot erase their copies by itself. The cost is an odd answer: the submission is `refused` and still takes effect.
A new outcome would have broken every SDK's match on it.

## Expired bodies

A joiner cannot tell whether the station's "none" means expired or lost, and it gets bodies inside history pages from any member before it asks. So the senders filter,
by a retention that the station announces. The station of the head is exempt, because it asks only for what it has lost.
A member that runs version 0.2 still passes such bodies on.
