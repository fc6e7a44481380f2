# A denial after a reopened realm's first commit stopped nothing

**Found by** a model that read [rule 2](../one-station-per-realm.md): `forks/skipped_former_station_denies_too_late`.

**How it showed.** After an older and then a newer restore, the operator reopened the realm without its former station. When that returned, both confirmed posts for good.

**Cause.** A report asked only about realms with an opening, and the first commit ends the opening.

**Fix.** Each report asks about every realm that the station has received by transfer. A denial gives the realm a new opening, so the existing stop, status and `--reopen REALM_ID@COUNT` apply.

- The denial is unsigned, and may be a lie. The override is stored per station and transfer until the next recovery, so a liar stops a realm once. Another station's denial stops it again.
- The mark `LateDenial` says that the log lacks nothing, so the override starts no generation and voids no cursor.

A mark like `LostTransfer` would have kept the realm readable. Its `diverged` is a final refusal, which an override would make untrue.

**Model.** `IgnoresLateDenials` needs a third commit beside three restores. A search in which beta is a member from the genesis on fits it in two.
That search also reported `HeldCommitLost` for a commit that only beta's newer backup had when beta reported. No recovery can know of it, so the invariant now leaves it out; the two invariants on stations cover that state.

**Cost.** A former or present member that stays silent through an override can later close the realm, reads included, until the operator answers. Commits between the override and the denial are on a second branch.

**Tests.** The case, and `forks/late_denial_is_overruled`.
