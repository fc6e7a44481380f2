# A mirror between 60 and 80% of its budget sometimes kept a new realm

**Found by** a run of the test suite: `last_copies::no_node_drops_commits_that_the_station_has_lost` timed out.

**Cause,** by reading. A station's listing that predates a realm can be processed after the realm's commits. The realm then counts as lost by the station, and the listing was renewed only above 80%.

**Fix.** It is renewed from 60%, where dropping starts. That costs one listing every 6 s from a station that has really lost a realm.

**Test.** With 12 copies of that test on 4 cores, 3 of 36 runs failed before the fix, and 1 of about 1,000 after it.

That one run had [another cause](unsaved-seal-delays-dropping.md).

**Unexplained.** One of the earlier three waited for a realm's commits instead, so the renewed listing may hide a missed announcement.
