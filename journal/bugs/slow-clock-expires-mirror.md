# A clock that was briefly behind expired mirrored messages

**Found by** a model acting as tester: `retention/clock_behind_expires_mirror`. A regression of 4164e3a.

**How it showed.** The clock of an idle organization was 31 days behind for 14 s. Mirrored messages that were a minute old then read `gone`.

**Cause.** Age marks after the present were lowered to it, durably. The only floor was the own station's time, which says nothing about the mirror.

**Fix.** No mark is lowered below the timestamp of the ledger's newest commit. While the clock is over 5 s behind that commit, retention writes no age mark, for at most an hour or one retention period.

**Cost.** Each pass reads all heads.

**Test.** The case.

**Left at the time.** By reading, bodies that arrived while a majority's clocks stayed behind for longer than that limit were noted by those clocks, and expired early. [Expiry now counts from the commit](../message-expiry.md). No case covers that long interval.
