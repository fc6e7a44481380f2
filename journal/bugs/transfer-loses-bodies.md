# A transfer lost bodies, and members read `gone` for bodies that existed

**Found by** models acting as testers: `reads/denied_bodies_read_as_gone`, `transfer/transfer_loses_denied_bodies` and
`transfer/slow_read_drops_bodies_from_transfer`. The fault check had shown the redaction variant with seed 400226.

## How it showed

A member's node crashed between an invitation to a circle and the arrival of its bodies, and the person was removed meanwhile. The node then marked the bodies as
gone. A later transfer to that organization imported the realm without them, and the former station deleted its copy. Separately, a mirror that dropped a span during
one slow read of the import lost 15 of 200 messages. A lagging member also read a redacted body as `gone`.

## Causes

1. A station answers `None` for "lost", "redacted" and "not entitled at my head". The member judged that answer by its own, older state.
2. The transfer asked only for bodies in transit, and so trusted old marks.
3. A reader that found no late body compared the commit with the remote prefix from the start of its page, and so asked no source.
4. The import did not look at what a page lacked.

## Fix

- After a denial the mirror reaches the head of the node that gave it. The denial is void if those commits remove an own member or transfer the realm. This needs no
  new message, so it works against older stations. A third answer on the wire would have stalled older recoveries, which ask non-entitled peers on purpose.
- A transfer asks the former station for every missing body again.
- The reader refreshes the prefix when a late body is not found.
- The import asks the former station, after an authority probe, for each unredacted body that a page lacks. Its first version only refused bodies in transit. Another tester then showed
  (`transfer/lifted_retention_loses_transferred_bodies`) that messages which the mirror had expired under an earlier setting were still lost.

**Cost:** one more round trip before a body counts as gone. A transfer of a realm with expired bodies asks for each of them, and needs the former station for that.

## Tests

`bodies::body_that_is_withheld_after_a_removal_is_not_gone`, `bodies::body_is_not_gone_while_its_redaction_is_in_transit`,
`bodies::completion_for_a_transfer_fetches_a_body_that_was_marked_as_gone` (federation) and `dropping::late_body_that_is_dropped_during_a_read_comes_from_the_source` (ledger).
`transfer::node_settings::transfer_fetches_the_messages_that_the_mirror_had_expired` covers the import. All five failed before.

## What remains

A stopped realm gets no more commits, so it cannot learn of a later redaction or removal and reads such a body as `gone` (`forks/diverged_member_reads_redacted_body_as_gone`). Waiting instead would make every page with an
expired body unreadable in a quarantined realm. Bodies that an earlier version has already lost in a transfer do not come back.
