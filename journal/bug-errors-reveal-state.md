# Errors and heads reveal what the reader may not know (open)

**Found by** models acting as testers. No fix has been tried.

| Case | How it shows | Cause |
|---|---|---|
| `authority/refusal_shows_record_to_write_only_agent` | A failed precondition names the record's version, holder and hold | The reducer's messages reach the submitter unfiltered |
| `authority/removed_member_learns_head` | A removed member finds the head's number by varying `min_commit` or a basis | The wait's failure and rule V6 are reported before membership is checked |
| `client-leads/agent_learns_memberships` | An agent learns its person's role in circles outside its scope | Rule V8 checks membership and role before scope |
| `server-leads/head_shows_time_of_hidden_event` | A page's `head.timestamp` is the time of a hidden event | A page returns the realm's head |
