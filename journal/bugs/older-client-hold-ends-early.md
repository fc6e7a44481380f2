# A 0.2.0 client's hold ended at once after a corrected clock jump

**Found by** a model that tested 0e7520f. The model that fixed it found the second cause.

**How it showed.** After the correction and 20 idle seconds, two claims of one record succeeded.

**Cause.** The older client derives a hold's end from its clock and the realm's last commit. Both were behind station time:

1. Since 0e7520f, station time that was ahead of the clocks advanced at half the rate.
2. Also in 0.2.0, a realm could have no commit from the time of the jump.

**Fix.** Station time stands still again, which restores its guarantee. The leader refuses a hold that ends after the clocks' time and before station time, with `invalid_request`.

**Cost.** [Holds do not end](clock-jump-freezes-holds.md) while station time is ahead. In that time, the older client's short claims fail until it has seen a new commit of the realm.

**Tests.** `records/slewed_time_defeats_older_hold` and `records/idle_realm_defeats_older_hold`.
