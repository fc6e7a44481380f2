# Snapshots and restores allocate the holes of erased bodies

- **Found by:** a tester, a model, that reviewed another fix. The build before that fix has it too.
- **How it shows:** After 160 redacted posts of 500 KB, a leader uses 2 of 64 MiB, but its snapshot has 76 MiB, so a wiped follower never rejoins. A restored station comes back above its budget and refuses posts.
  Since [packs have holes](early-release.md), the same holds for live bodies with runs of zeros. Before, such a follower rejoined and was then full.
- **Cause:** `IncomingFiles::write_chunk` and `unpack_file` write the zeros of a hole as data.
- **Open.** No fix was tried. Both must skip blocks of zeros, and a snapshot's room must be judged by its allocated size.
- **Tests:** `damage/redacted_bodies_block_rejoin`, `recovery_archive/redacted_bodies_fill_restored_station` and `damage/zero_bodies_block_rejoin`, expected to fail.
