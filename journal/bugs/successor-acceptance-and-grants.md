# An acceptance could not be replaced, and moved grants left gaps

**Found by** two model testers, in commit 6a960ba3.

| Symptom | Cause | Fix | Test in `tests/cases/successors` |
|---|---|---|---|
| Two owners could not agree on one successor | The acceptance is one write-once annotation | A closed successor gets a write-once link to its replacement, under the key that its own successor would take. An unaccepted successor is pending for its creator too | `rival_successors_cannot_be_joined`, `closed_rival_blocks_acceptance` |
| `--single-grant` left a moved key live | `grant move` gives a key a second grant | The command revokes every live grant of that agent and key | `moved_key_outlives_*` |
| A running stream missed the successor | It kept the old grant's token | It reopens when the credential's scopes change | `running_stream_misses_moved_realm` |
| `explain` allowed a write to the old realm | It lacked the admission's check | It runs that check | `explain_allows_write_to_old_realm` |
| MCP `list` gave the old realm's circles under the name | It ignored `successor` | It gives them under the id | `mcp_lists_paths_of_old_realm` |

**Cost.** `--single-grant` lists the visible agents' grants first.
