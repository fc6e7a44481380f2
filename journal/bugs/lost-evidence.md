# A recovery gave up intact commits whose evidence still existed

**Found by** a model, while it fixed [a related bug](damaged-manifest-loses-intact-volumes.md).

**How it showed.** One bit was flipped in a manifest of version 0.2.0. After `station recover --skip-archive`, the commits of that volume were lost, and so were all later ones that depend on its evidence.

**Cause.** A manifest was used whole or not at all, and it was the only source of its volume's evidence.

**Fix.** A volume without a valid manifest is read with its key, which authenticates each block. Evidence is named by its hash, so the adoption takes a missing object from any source:

- the mirror, any other manifest, or any offset of a damaged one;
- for the station's own revocation entries, a search over the live grants, of up to 4 million candidate logs, and then the connected peers.

**Tests.** In `archive/`: `evidence_gap_loses_later_commits`, `damaged_manifest_loses_new_signer` and `partner_returns_lost_revocation_entry`.

**Cost.** Only after `--skip-archive`, and only if evidence is missing: the later manifests are read once more, with 50 bytes of memory per object, and a missing revocation entry can wait 10 s for the peers.

## A manifest of 0.2.0 that is destroyed

Version 0.2.0 wrote no copy of a manifest, and each evidence object into one manifest only. `archive verify` wrote the copies, but only if an operator ran it.

**Remedy.** Each leader now lists the store once, one request per 1,000 objects, and writes every missing copy. `recovery_evidence/missing_manifest_loses_new_signer` upgrades such an archive, deletes the
manifests and recovers. Its first version passed with 0.3.0 too: the first round archives every live grant again. The loss needs a signer who is revoked or expired, so the fixture revokes it.

**No fix exists** if the manifest was destroyed before the upgrade, and the station's disks are lost before its next backup. The backup is older than the grant, and the realm has no other member, so no
server holds the bundle. A commit names it only by its hash. It cannot be rebuilt, since it contains its issuer's signature. Without it the reducer does not know the event's author, and no member or
auditor could verify the commit. Only the signer's own credential file may still hold it.

The failure is visible twice. While the station runs, `doctor` names the missing manifest (`missing_only_manifest_passes_doctor`), and a backup then saves the bundle. Afterwards `station recover` stops at it,
and with `--skip-archive` prints each realm and its first lost commit (`lost_evidence_is_reported`). The objects stay in the store.
