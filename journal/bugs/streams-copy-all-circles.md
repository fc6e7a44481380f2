# Each stream held a set of all its circles

**Found by** a model that tested the limits: 4,000 streams of a realm with 4,096 circles took 2.2 GiB, and one `member.add` delayed another realm's commit by 4.6 s. The test is `overload/streams_of_many_circles_escape_budget`, which now shows 156 MiB and 0.19 s.

**Cause.** A stream built the set of its readable circles on the event loop, again after each change of membership.

**Fix.** A stream tests a circle when an event needs it, and keeps at most 112 verdicts. A chunk is read again if the memberships change during it, because the markers of the stream of all realms assume one set. Sharing the set among a person's streams was rejected: agents with different scopes share nothing.

**Open.** The stream of all realms also keeps a marker per circle. Streams with equal markers share one copy, and more than 64 are selected on the read pool. Streams whose markers differ hold their own, which no memory bound counts.
