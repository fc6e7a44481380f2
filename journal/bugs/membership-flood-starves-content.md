# One sender's membership events starved all content

**Found by** a tester of the core.

**Symptom.** With syncs of 50 ms and 500 connections that repeated refused `member.set_role` events, another person's posts got `overloaded`.

**Cause.** Urgent requests filled each cycle, and kept more cycles running than content may start beside.

**Fix.** Content that has had no cycle for 100 ms joins the next urgent one, and urgent requests take half of a cycle that has content.

**Tests.** `overload/membership_flood_starves_content`, `content_that_has_waited_joins_an_urgent_cycle`.

**Cost.** On a saturated station with a slow disk, a removal can share its cycle with content.
