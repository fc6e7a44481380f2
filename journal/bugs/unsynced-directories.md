# New key, node and data directories were not synced

**Found by** a model that checked what the injected power loss omits. No loss was observed.

**How it showed.** strace showed no fsync of the parent after the creation of a key directory, a node directory, `data/` or `REALMLOG_HOME`.
POSIX then allows a power loss to remove the directory with its synced files. Every rename, and every directory of the ledgers, the Raft log and the archive, was synced.

**Cause.** Three callers created these directories without the sync that `Disk::create_directory` makes.

**Fix.** They use `files::create_directories`, which syncs the parent of each new directory unless that parent is unreadable.

**Test.** `archive/new_names_are_not_synced`, which names six directories without the fix. It runs no snapshot transfer and no `record` command, whose version files are not synced.

**Cost.** One fsync for each new directory.
