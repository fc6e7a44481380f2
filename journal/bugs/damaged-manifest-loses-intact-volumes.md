# One damaged manifest lost later commits and revocations

**Found by** a tester (a model), on real processes.

**How it showed.** One bit was flipped in a manifest with one revocation. After `station recover --skip-archive`, a commit and a revocation of intact volumes were lost, and the revoked key committed again.

**Cause.** Each evidence object was in one manifest. Every later entry of the revocation log depends on the lost one, and so does every later commit's admission.

**Fix.** A manifest holds its volume's whole evidence if that has at most 64 KiB, and otherwise omits only what three earlier manifests hold.
A recovery applies the revocations of an intact manifest also after a gap in the log, in archives of any version.

Complete manifests at any size would repeat every partner's unbounded revocation log in each volume. [lost-evidence.md](lost-evidence.md) covers damage in all copies.

**Tests.** `recovery_archive/skipped_manifest_loses_intact_volumes`, `recovery_evidence/evidence_gap_loses_later_revocations`, and `manifests_repeat_evidence` in the archive crate.

**Cost.** Up to 64 KiB more per volume, or three times the evidence. The format is unchanged.
