# Salvaged and rewritten volumes lost revocations, generations and grants

**Found by** a tester (a model). Regressions of the fixes for [lost evidence](bug-lost-evidence.md) and [unlisted volumes](bug-unlisted-volumes-exceed-budget.md).

| Case in `known/` | How it showed | Cause | Fix |
|---|---|---|---|
| `salvage_forgets_revocation` | A revoked key committed after a commit that names its revocation | A volume without its manifest had no checkpoint | The adoption recovers the checkpoints of its admissions |
| `salvage_forgets_generation` | A lost commit's cursor was valid again | Only the manifest had the realm's generation | Such commits are imported only where no unknown generation can exist: in the backup's key epoch, and after a transfer or an earlier recovery only in realms that have one |
| `rewrite_loses_later_grants` | After an interrupted adoption and a second restore, a grant was unknown | The partial rewrite counted as the newest history | Its manifests are marked, and begin no history |

**Cost.** In the excluded situations, a damaged manifest again costs its volume's commits. `known/salvage_omits_volume_after_key_change` shows that for a key change, and is expected to fail.

**Still open.** No fix was attempted.

- `known/salvage_omits_commits_after_key_change`, found by a tester (a model): the realm's commits in all later intact volumes are lost too, since they cannot follow the gap. A lossless recovery before the backup also triggers it (`--earlier-recovery`). The objects stay in the store. A later intact manifest of the realm could show that it has no generation.
- `known/salvage_forgets_closed_redaction`: a closed realm's redaction is in one manifest only, and is given up with it.
