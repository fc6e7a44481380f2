# No hold ended after a corrected clock jump

**Found by** a model acting as tester: `known/clock_jump_freezes_holds`.

**How it showed.** All clocks were 8 hours ahead for 6 s. A later hold of 2 s then lasted 8 hours.

**Cause.** Station time cannot decrease, and stood still until the clocks reached it. Clients measure holds from it.

**Fix.** While it is over 1 s ahead, the leader advances it at half the rate of the monotonic clock, by at most 1 s per proposal, and makes an empty proposal each second. Other organizations get that time from the station.

**Cost.** The lead lasts twice as long, and so does the time in which short grants are expired when issued. Holds last twice their duration. A client of release 0.2.0 measures a hold from the realm's last commit, so in an idle realm its hold has ended at once.

**Tests.** The case, and `clock_slew.rs` of `realmlog-consensus`.
