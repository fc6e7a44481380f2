# The backlog of a circle that is joined later

`reads/all_realms_skips_after_member_add` removes a reader, posts in a child circle, and adds the reader to the realm and later to the circle. The stream skipped the post.

The stream must deliver the first `member.add`, and any readable event after it, without knowing whether a second one follows. The post is older than those events. So no stream has all of: each realm in log order, every readable event, and a bounded delay. The stream of all realms now gives up the first for a backlog, and keeps each circle's order.

Only the last option was built.

| Option | Assessment |
|---|---|
| Hold a returning reader's cursor for some seconds | It passes the case, and fails for a person who types the second command later |
| Replay the circle as ordinary events | It moves the cursors of released clients backwards |
| The client lists the circle at its `member.add` | It cannot tell which events the stream has sent: membership is judged at the head, so the gap can lie between two delivered events |
| One more number per realm: the commit at which membership was judged | A removal while the client is disconnected leaves no position, so a return repeats the circle's history |
| A new request field and cursor file | Released nodes refuse the field during a rolling upgrade, and every SDK's cursor type changes |
| **A marker per circle, in the existing map of cursors** | No type or file changes. Released clients ignore the two new messages, and released nodes take a marker for a realm that they lack |

The root circle's marker says that the realm is tracked; without it, cursors from `get_current_cursors` or an older file would replay every circle. It also holds the realm's position during a backlog, because programs store `cursors[realm] = event.cursor`.

**Cost.** One more position per open realm and readable circle. A backlog scans the log from the circle's creation or the reader's removal, once per circle.

**Not covered.** The stream of one realm has a single cursor, and its documents tell the reader to list the circle. Beyond 32,768 positions, further realms get no markers. If a stream passes through a released node while its reader joins a circle, that circle can repeat.

**Tests.** That case, `reads/circle_backlog_resumes_once`, `sdk/behaviour/cases/reading.toml`, and the unit tests of `circle_markers.rs`.
