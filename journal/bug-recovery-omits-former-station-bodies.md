# A recovery loses bodies that only a former station holds

**Found by** a model, while it tried to reproduce [a suspected loss](bug-retired-key-keeps-realm-closed.md) in `import_awaited_commits`.

**How it showed.** A realm moved twice, and its third station was restored. The first had no member and still had its copy. It reported and stopped, and the recovering node's mirror was deleted.
The recovery ended after the member's report, and a private message read `gone`.

**Cause.** The first station's log shows no tenure of the third, so its report lists no commits and replicates no bodies. Catch-up copies them, but only into one node's mirror. Nobody asks a reported station again.

**Still open.** No fix was attempted. `known/recovery_omits_former_station_bodies` is expected to fail.

**Not shown for awaited commits.** The attempts had a first station on 0.2.0, one member with the first commits and another that had dropped them. That station reported last, first, or first and then stopped.
With the mirror intact, the body arrived each time. Dropped commits were not combined with a deleted mirror.
