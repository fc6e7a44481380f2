# Damage in a mirror

## The problem

The mirror was treated as a cache: any failed checksum emptied it, and a start cut its log at the first invalid record after the checkpoint. But it is the last copy of a realm
whose station is gone, and the source of a station's recovery. A tester (a model) flipped one bit in a body of one realm, and the member deleted another realm in `kept_realms`.
With 0.3.0, `damage/damaged_holder_hides_commit` shows the same loss in a recovery, which exits with 0.

## Options

| Option | Why not, or what it does |
|---|---|
| Check for a source, then reset | The source can fail during the refill, and can lack bodies that this node has. Nothing helps when a realm has no source |
| Repair each kind in place | Right for bodies, which have a fixed location and a hash. A record refers to earlier values by distance, so a fetched commit does not encode to the same bytes. A replacement at the log's end breaks the location bounds of rule V7 and of late bodies. Some index keys depend on the state at the time of a redaction |
| Parity files | They would restore even an only copy, for 1.6% of space at 64 blocks per stripe. They cover no missing file and nothing after the last checkpoint, so they need one of the other options as well, and they cost CPU for every written byte |
| Correct single bits with the CRC | A 4 KiB record has 32,768 candidates among 2^32 syndromes, so one in 130,000 larger damages would be "corrected" into a false commit, which an import does not verify again |
| **Rebuild from the intact items** | Chosen for everything but bodies and the manifest. It uses the ordinary write path, so the result is an ordinary ledger, whatever was damaged |

Bodies are over half of the bytes, and are overwritten in place. The manifest gets a copy, because packs cannot be read without it: one more small write and fsync per checkpoint.

## What the design had to get right

- **A rebuild can serve less than the damaged mirror.** It stops a realm at its first gap, and the read floor then blocks that whole realm. So a running node first lists the gaps with a
  dry run, and rebuilds only if some node offers each of them. The first design rebuilt at once.
- **Old files must not outlive redactions.** A realm without a source keeps its directory for good. Each pass therefore zeroes the bodies that it has imported, which also returns their space.
- **Damage that stays must stop no maintenance.** A span with a damaged record stays whole, and dropping and erasure go on around it.
- **A torn write looks like damage.** Only an item inside which a log ends counts as torn, and a shutdown now writes a checkpoint. A body with a wrong checksum no longer costs its commit.
- **The old files must serve a recovery.** An import needs all earlier commits, and a recovering station certifies none before every member has reported, so each waited for the other. The member now
  answers the station's requests for pages, bodies and evidence from the old files, through an index that one scan builds. The alternative, uncertified pages from the station, needs a new request, and room
  at the member for the history that it had dropped for lack of room. If commit 0 is dropped and the summary damaged, the realm's id is the one in the manifest under which an event's signature verifies.
- **A realm's last commit has no successor that reveals it.** Its number comes from the heads that the node saves when it sets the files aside, from the last checkpoint, or from the record's unverified header.

## Measured

`mirror_damage.rs` of the ledger's tests flips bits at fixed steps through every kind of file, with and without a checkpoint, and truncates or removes each file. Index, state and manifest cost
nothing. A body costs that body. In the record log, each offset needs at most one commit from a peer, since [shared literals are restored](shared-literals.md).

## What remains

- The only copy of a damaged item is lost. If it is a commit, and a later damage forces a rebuild, the realm's later commits stay in `mirror.damaged/`, and are served only to its station.
- The offer of a gap is one unverified page (`has_commit_source`), so a dishonest member can start a rebuild and then withhold the commit. The realm then stops at the gap until an honest source returns, and its later commits stay in `mirror.damaged/`. This is from the code and has not been run. Verifying the page would not help, since that member can send the genuine one once. Trusting only the station and siblings would never repair a realm whose station is gone. A fix has to store the verified commits and evidence of each gap beside the old files before the rebuild.
- A forced rebuild needs a source for dropped history too, since a state is computed from commit 0.
- After a crash, a file that has lost its end since the last checkpoint cannot be told from a power loss.
- The bodies of an unreadable record cannot be located, and stay until the directory is removed.
