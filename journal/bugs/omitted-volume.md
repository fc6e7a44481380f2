# A damaged manifest cost its volume's commits after a key change

**Found by** a tester (a model).

**How it showed.** After a key change, a transfer or an earlier recovery, one flipped bit in a manifest made `station recover --skip-archive` give up the volume's intact commits, and all later ones of their realms.

**Cause.** Only the manifest shows a realm's generation. The adoption left the commits out, so that no cursor of a lost history became valid again.

**Fix.** It imports them, and first marks the realm in the replicated state with the earliest commit at which a generation can have begun. The recovery starts its generation there, and manifests that are written meanwhile assume it.
A later manifest that continues the realm, or the logs of heads, remove the mark. A recovery whose key epoch does not exceed that of such a volume asks for a later key, as it does for an intact manifest. With `--skip-archive` the command never returned in that state; the station now refuses the skip.

**Tests.** In `known/`: `salvage_omits_volume_after_key_change`, `salvage_omits_commits_after_key_change`, `salvage_forgets_generation` and `salvage_refuses_repeated_key_epoch`.

**Cost.** Without either proof, valid cursors from the marked commit on get `invalid_cursor`. One new kind of realm mark.
