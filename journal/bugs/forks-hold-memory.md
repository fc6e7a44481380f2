# Forks of a revocation log held memory until a restart

**Found by** a model that read the code.

**How it showed.** A million forks, which a dishonest peer can send, held 52 MB.

**Cause.** Entries moved to the revocation index on disk, but the tree of branches did not.

**Fix.** The first 16,384 branches stay in memory, and later ones move to that index in groups of that size. A log that grows on an archived branch starts a new one.

**Tests.** `memory_of_forks_is_bounded` and `archived_branches_change_no_prefix_relation` in `realmlog-core`, and `logs_on_archived_branches_give_the_same_answers` in `realmlog-ledger`.

**Cost.** One more byte per entry on disk, and a record per archived branch. After such a flood, a log that is loaded later needs cached index lookups.

**Open.** The first lookup of a grant in a log may still read every fork that revokes that grant: `lookup_does_not_read_every_fork`, which is expected to fail.
