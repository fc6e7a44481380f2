# A rolled-back station deleted its archive

**Found by** a model acting as reviewer and tester: `archive/rollback_deletes_archive`.

**How it showed.** All nodes started once from block-level snapshots without `--restored`. Within 10 s the station deleted 18 of 22 archived objects. The documented recovery
then exited with 0 and returned none of 6 confirmed posts.

**Cause.** An unlisted volume of the current key at the next number counted as a failed upload. The leader listed an empty volume in its place and deleted it, without reading it.

**Fix.**

- No attempt is deleted before it has been compared with the log. One with a commit or a revocation that the station lacks stays.
- Before each step of a round the leader looks at the next two numbers. A signed volume with such data, or one that follows an unlisted volume, halts the station. A deposed leader
  sees the same, so the proof must hold again after a read barrier.
- `archive verify --remove-unlisted` had the same mistake for revocations, and for bodies of commits that members had returned without them. It keeps those volumes now.

**Cost.** Two more list requests per step of a round.

**Tests.** `tests::unlisted_volumes` in `realmlog-archive` covers the proofs and what is kept. The case shows the halt on real processes, and fails on the release.

**What remains.** Commits never wait for the archive, so a rolled-back station can sign in the moment before its first round, or while the archive is unreachable. The recovery then
reports the differing commit.
