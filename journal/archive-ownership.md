# Who may change the archive

**Problem.** The [lease](archive-lease.md) let a recovered station write once it had heard nothing for 13 s. An outage, release 0.3.0 and a corrected clock were all silent, and a clone never waited. [Each erased the only copy of a body](bugs/copy-erases-live-archive.md).

**Rule.** Permission needs positive evidence, and the lease can only refuse it.

| Part | Purpose |
|---|---|
| `identity/archive-owner.bin` hashes the node's paths and the directory's inode and birth time | The real station has run in these directories. A file copy, another mount point and `--restored` void it. `archive take-over` writes it, and so does a station that starts an archive in an empty location |
| A replicated record of instances, which add the boot, the device and the peer address | Siblings pass the permission on, so a new node needs no command and an election no wait. A clone's instances are in no record |
| The lease, with the instance and a nonce in place of a time | A marked site without a recorded instance waits for silence. A leader that sees three values of one other writer stops the whole station's writes until the command |

| Option | Why not |
|---|---|
| The command after every recovery | A restore in place has deleted the real station's own data, so it is no trial. Each runbook would need a step that adds nothing |
| An unconfirmed station adds volumes, and only erasures wait | Additions harm too: the real station halts at a volume with a commit that it lacks, and its next recovery finds two histories |
| A flag of `station recover` | A rehearsal runs the same script. A separate command also works after the fact, and for clones |
| A process id in the lease, and a wait at each election | A station with frequent elections would never archive |
| The machine id in the marker | Clones keep it, and containers change it |

The lease keeps its size and its first field, so a trial on 0.3.0 still yields to it. A station without permission still looks for proof of its own rollback, which only reads.

**Cost.** A recovery on new machines needs one more command, and archives nothing until then. After a reboot of all nodes, the first write waits up to 13 s. A station of several nodes writes about two annotations per reboot of a node. A renewal adds one `GET` and one read barrier.

**What remains.** A clone of whole machines, at the same paths and started without `--restored`, equals the real station after a reboot. Only the real one's lease tells them apart, so the clone gets permission while that station is down, cut off from the store, or on commit e6fd68b1. A command after every reboot would close that, and would stop archiving after each power failure.

## What its tester found

The argument holds for exact clones, but two of its premises were false. A disk snapshot of an earlier release has no marker, and marks itself as the owner at any path (`upgrade/snapshot_of_0_3_0_erases_live_archive`). A removed node keeps its permission, so a restore in place there is a trial (`archive/removed_node_trial_erases_live_archive`). Also, only a running node with permission passes it on, so siblings that are upgraded while the first one is down get none (`upgrade/lost_first_upgraded_node_stops_archiving`).

## The second rule

All three came from inferring permission from an absence: of a marker, of a recovery, of a granted sibling. That code is deleted. This section replaces the first table where they differ.

**An upgrade needs the command.** The files of 0.3.0 hold no path, device or machine, so a snapshot of them at another path equals the original while that is stopped. The command now also works on a follower of a half-upgraded station. A leader without permission hands over only to a sibling that has it.
An unrecovered station still adds the missing copies of manifests without the command, which `recovery_evidence/missing_manifest_loses_new_signer` demands.

**A marker and the record hold for one recovery epoch.** The leader writes its nodes' sites to the archive's object `sites`. A recovery inherits permission only if that lists one of its marked sites, and if it has a majority of the listed node indexes. The majority covers a list that is one membership change behind, and a trial on one present node.

| Option | Why not |
|---|---|
| An upgraded node dials its own advertised address | A rehearsal with the same ports, beside a stopped station, passes |
| `node remove` voids the marker | A node is usually removed because it is down |
| The marker lists the siblings | A stopped node's list is old, so a trial on all former servers passes |
| The command after every recovery | It is safe too, but a recovery in place that has to write volumes would stop halfway |

**Cost.** One command per upgrade, and after a recovery that drops a majority of the nodes. One `PUT` per election and membership change. A station that misses the command archives nothing, and its `doctor` fails.

**What remains.** Exact clones, as above. Also a trial on former servers, if the store was unwritable through every membership change that retired them.
