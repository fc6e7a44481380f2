# Open: no hold ends after a corrected clock jump

**Found by** a model acting as tester: `records/clock_jump_freezes_holds`.

**How it showed.** All clocks were 8 hours ahead for 6 s. A later hold of 2 s then lasted 8 hours.

**Cause.** Station time cannot decrease, and stands still until the clocks reach it. Clients measure holds from it.

Members accept another worker's claim only in a commit whose time is not below the hold's end. A hold that protects anything ends after station time.
So it can end only if station time advances to a time that no clock has reached, or if the jump never enters station time.

| Option | Result |
|---|---|
| Advance station time at half the rate while it is ahead (0e7520f) | Built and undone. It broke the guarantee of station time, and [let two claims succeed](older-client-hold-ends-early.md) |
| Ignore every jump for some minutes | Not built. It helps only if the correction comes that soon. After a real pause of the machines, events would commit after their `not_after` |
| Lower the jump filter's limit from 24 hours to minutes | Not built. A live migration or an NTP step after a boot is such a jump, and is right. Each would refuse all new holds and prolong the earlier ones until an operator restarts every node |
| Let clients measure holds from their clocks, and let only the station enforce them while station time is ahead | Not built, and it refutes the argument above: members accept a claim after any hold that ends before station time, and the station can still refuse it. Each proposal would need the leader's clock beside station time, and the queue indexes and all SDKs would have to use that clock. A hold that was taken during the jump would still last |

**Test.** The case, expected to fail.
