# One slow peer stopped transfers and recoveries

**Found by** a model acting as tester: `peers/slow_member_stalls_transfers` and `peers/slow_outsider_blocks_recovery`.

**How it showed.** A reader answered each request for bodies with one `None` after 3 s. A transferred realm took no commit, and a recovered one stayed closed.

**Cause.** A fetch stayed with a source for as long as each response had one item, and asked members before the former station.

**Fix.** The station of the last commit is asked first. A response that ends early without filling a page fails its source. Once the station has answered, a member has 30 s in all for responses without a body.

**Test.** The cases, and `member_has_a_timeout_only_after_the_station_has_answered`.

**Cost.** A body that only a member holds, behind more than 30 s of bodies that nobody holds, counts as gone until the next retry of denied bodies. A transfer does not wait for it.
