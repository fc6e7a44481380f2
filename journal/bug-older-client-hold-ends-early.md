# A 0.2.0 client's hold ends at once after a corrected clock jump (open)

**Found by** a model that tested 0e7520f, which introduced it. After the correction and 20 idle seconds, two claims of one record succeed.

**Cause.** Station time that is ahead of the clocks now advances at half the rate. The older client derives a hold's end from its clock and the realm's last commit, which are both behind station time.

**Status.** No fix has been tried. 0e7520f replaced a stall for all clients with this wrong answer for older ones, and weakened the guarantee of station time, so undoing that part is the fallback.

**Test.** `known/slewed_time_defeats_older_hold`, expected to fail.
