# Three more calls decided from a lagging or partial view

**Found by** a model that reviewed the fix for such commands. **Fixed later:** the [claim](lagging-mirror-voids-claim.md), the [name](sdk-duplicates-circle-name.md), the [offboarding](offboard-omits-denied-realm.md), and the MCP [read](mcp-event-read-loses-update.md) and [cancellation](mcp-cancelled-claim-loses-update.md).

| Case | How it shows |
|---|---|
| `records/lagging_mirror_voids_claim` | During a catch-up, `claim --extend` reports a false conflict and forgets the confirmed claim |
| `clients/sdk_duplicates_circle_name` | An SDK's `create_circle` makes a second circle of one name. Only the command line reaches the station's head first |
| `offboarding/offboard_omits_denied_realm` | `has_left_all_realms` is true while the person stays in a realm that the mirror policy denies |

Seen once, without a case: an MCP `put` overwrote an unseen value after a `get` by `event_id`, and after a cancelled `claim`.
