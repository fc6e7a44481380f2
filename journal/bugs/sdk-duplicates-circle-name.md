# The SDKs created a second circle of one name on a lagging mirror

**Found by** a model acting as tester.

**How it showed.** Two clients, one after the other, created `tasks` during a catch-up. The path then was ambiguous.

**Cause.** Only the command line waited for the station's head before it checked the name.

**Fix.** `create_circle` of all three SDKs waits, and the command uses that.

**Cost.** One more request, or two and a call to the station in another station's realm.

**Test.** `clients/sdk_duplicates_circle_name`.

**What remains.** Calls through a node of release 0.2.0 can still both succeed. The station [separates concurrent calls](../checked-commits.md).
