# Keeping event proofs at a few kilobytes

## Problem

A proof must link one event to the realm's id. A station can sign any old commit on demand, but a mirror holds a certificate only at the end of each
run that it received, and the station may be gone by the time of an audit.

## Options

| Link from the event's commit to a certificate | Size | Cost at the node |
|---|---|---|
| The headers up to the next stored certificate (not built) | 72 bytes per commit: 144 KB inside a backfilled page of 2,000 commits | Small |
| A mountain-range path, built from all commit hashes (not used) | 32 bytes per level | A scan of the whole log: over a minute at 30 million commits |
| **The same path, built from stored prefixes** | The same | The peaks are stored every 256 commits (under 2 bytes per commit), and a proof reads at most about 510 commit headers and one record per level |

A station certificate depends on its organization's whole revocation log at the time of a key rotation: 105 bytes per entry. The proof does not
judge revocation, so it omits these entries and verifies with `EvidenceCache::without_revocation_logs`. With 200 revocations, a key rotation, a
transfer and an agent as signer, the test's proofs stay below 5,000 bytes.

## Locating a changed byte

A signature failure names only a page of commits. Two running sums per block give the index of a single changed byte by one division, for 16 bytes per
frame block, and the CRC confirms the result. They add no security: a test recomputes them after forging, and another flips a bit in every byte of a proof.
