# A former station of an earlier release did not stop a revived tenure

**Found by** a model that read [rule 2](../one-station-per-realm.md). The case `forks/released_former_station_denies_nothing` came later.

**How it showed.** After an older and then a newer restore, two stations confirmed posts in one realm.

**Cause.** The former station dropped the request for denials, which counted as no denial.

**Fix.** The recovery then asks for its heads, which every release reports. A listed realm whose log lacks the transfer is denied.

**Cost.** One more call. If that station is halted, its report waits for the call's timeout.

## A branch from before the first member

`forks/released_former_station_hides_early_branch`: such a station lists only the realms in which the caller has had a member, so the realm was missing from its heads and counted as not denied.

Both releases answer a request for a transfer's certificate from anyone who knows its hash. For an unlisted realm, "not found" is now a denial. [Rule 2](../one-station-per-realm.md) had rejected that evidence, because a station that is about to import the transfer has none either. So the report fails, and is repeated, while that station's heads say that it is recovering.

**Cost.** One call per unlisted realm. If a former station of 0.3.0 has no record of a real transfer, as after restoring a backup of 0.1, the realm needs `--reopen REALM_ID@COUNT`.
