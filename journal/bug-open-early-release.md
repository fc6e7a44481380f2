# A former station that has released a realm early has no room for its log (open)

**Found by** a model acting as tester, in a review of [the fix](bug-release-copy-fills-former-station.md) that causes it.

**How it shows.** Without an archive, small messages fill 78% of a station's budget, and the realm is transferred. The former station's realm lists then stay incomplete, no offboarding finishes, and an organization that was removed late in the log is not told.
It passes with an archive or with `min_local_history = "1s"`, so it probably ends after that time. Nobody waited for the default of 15 minutes.

**Cause.** The release frees only the bodies, and 17 of 26 MB stay in `governed/`. The mirror has no room for the rest of the log.

**Not fixed.** No code was tried. The fix stays, because without it that station refuses all posts and offboardings.

**Test.** `known/early_release_keeps_list_incomplete`, which is expected to fail.
