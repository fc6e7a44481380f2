# Salvaged and rewritten volumes lost revocations, generations and grants

**Found by** a tester (a model). Regressions of the fixes for [lost evidence](lost-evidence.md) and [unlisted volumes](unlisted-volumes-exceed-budget.md).

| Case in `known/` | How it showed | Cause | Fix |
|---|---|---|---|
| `salvage_forgets_revocation` | A revoked key committed after a commit that names its revocation | A volume without its manifest had no checkpoint | The adoption recovers the checkpoints of its admissions |
| `salvage_forgets_generation` | A lost commit's cursor was valid again | Only the manifest had the realm's generation | Such commits are imported only where no unknown generation can exist: in the backup's key epoch, and after a transfer or an earlier recovery only in realms that have one |
| `rewrite_loses_later_grants` | After an interrupted adoption and a second restore, a grant was unknown | The partial rewrite counted as the newest history | Its manifests are marked, and begin no history |

**Cost.** The second fix [lost intact commits](omitted-volume.md), and has been replaced.
