# A stream cannot deliver the backlog of a circle that is joined later

`reads/all_realms_skips_after_member_add` removes a reader, posts in a child circle, and adds the reader to the realm and later to the circle. The stream skips the post. Nothing was built; these options were reasoned through.

The stream must deliver the first `member.add`, and any readable event after it, without knowing whether a second one follows. The post is older than those events. So no stream has all of: each realm in log order, every readable event, and a bounded delay.

| Option | Assessment |
|---|---|
| Hold a returning reader's cursor for some seconds | It passes the case, and fails for a person who types the second command later. Every other return is delayed |
| Replay the circle when it is joined | It breaks the order that webhooks promise, and moves the cursors of released clients backwards. A program that follows the documents and lists the circle gets each event twice |
| A second position for each joined circle, which clients ask for | It is complete, and needs a new message, request field and cursor file in every client. It is the fix to build |

An independent reader found this argument incomplete: the third option is a full fix, so this is an open bug and no limit.
