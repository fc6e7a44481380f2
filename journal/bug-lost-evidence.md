# A recovery gave up intact commits whose evidence still existed

**Found by** a model, while it fixed [a related bug](bug-damaged-manifest-loses-intact-volumes.md).

**How it showed.** One bit was flipped in a manifest of version 0.2.0. After `station recover --skip-archive`, the commits of that volume were lost, and so were all later ones that depend on its evidence.

**Cause.** A manifest was used whole or not at all, and it was the only source of its volume's evidence.

**Fix.** A volume without a valid manifest is read with its key, which authenticates each block. Evidence is named by its hash, so the adoption takes a missing object from any source:

- the mirror, any other manifest, or any offset of a damaged one;
- for the station's own revocation entries, a search over the live grants, of up to 4 million candidate logs, and then the connected peers.

**Tests.** In `archive/`: `evidence_gap_loses_later_commits`, `damaged_manifest_loses_new_signer` and `partner_returns_lost_revocation_entry`.

**Cost.** Only after `--skip-archive`, and only if evidence is missing: the later manifests are read once more, with 50 bytes of memory per object, and a missing revocation entry can wait 10 s for the peers.

**Still open.** `archive/missing_manifest_loses_new_signer`: if the bytes of a bundle are destroyed in every manifest, no server has a copy, and nobody could verify the signer's commits. The command names the missing object.
The signer's credential file may still hold the bundle, but no command takes it from there. A member of the realm still returns such commits.
