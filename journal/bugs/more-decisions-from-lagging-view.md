# Three more calls decide from a lagging or partial view (open)

**Found by** a model that reviewed the fix for such commands. No fix is finished.

| Case | How it shows |
|---|---|
| `records/lagging_mirror_voids_claim` | During a catch-up, `claim --extend` reports a false conflict and forgets the confirmed claim |
| `clients/sdk_duplicates_circle_name` | An SDK's `create_circle` makes a second circle of one name. Only the command line reaches the station's head first |
| `offboarding/offboard_omits_denied_realm` | `has_left_all_realms` is true while the person stays in a realm that the mirror policy denies |

Seen once, without a case: an MCP `put` overwrote an unseen value after a `get` by `event_id`, and after a cancelled `claim`.
