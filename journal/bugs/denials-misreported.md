# The list of denials was misleading

**Found by** a model acting as tester, in the console.

| How it showed | Cause | Fix | Test in `user::console::accuracy` |
|---|---|---|---|
| An administrator saw "None" while agents were denied | The list covers only the caller's grant, and did not say so | The panel says whose requests it covers. A denial names realms and circles that an administrator may not know, so the list is not widened | `denial_panel_states_whose_requests_it_covers` |
| A revoked agent's post was a denied `read` | A client looks up names and the head before it signs, and every refused request with a token counted as a read | A route that needs no `read` permission is recorded as `lookup` | `post_of_a_revoked_agent_is_not_listed_as_a_read` |
| Rows vanished when a sibling stopped | Missing answers were dropped | The header `realmlog-missing-nodes` names them, and the panel says that the list is partial | `denial_list_without_a_node_is_marked_as_partial` |

The node shows `message.post` only if it has received the event. After a refused lookup the client sends none.
