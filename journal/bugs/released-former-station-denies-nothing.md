# A former station of an earlier release did not stop a revived tenure

**Found by** a model that read [rule 2](../one-station-per-realm.md). The case `forks/released_former_station_denies_nothing` came later.

**How it showed.** After an older and then a newer restore, two stations confirmed posts in one realm.

**Cause.** The former station dropped the request for denials, which counted as no denial.

**Fix.** The recovery then asks for its heads, which every release reports. A listed realm whose log lacks the transfer is denied.

**Cost.** One more call. If that station is halted, its report waits for the call's timeout.

## Open

- Such a station lists only the realms in which the caller has had a member. A branch from before that membership stays hidden.
- `forks/skipped_former_station_denies_too_late`: the operator reopens the realm without the former station, and it takes a commit. A late denial is unsigned, and an idle branch has no commit that could prove it. An honest former station and one that lies after a silence therefore look the same, and `@COUNT` cannot reopen a realm with a chosen history. Stopping would give each former station a permanent veto. Left to try: stop the realm, and add an override that resumes it. That needs a new state of the opening in the model.
