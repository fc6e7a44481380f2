# The remedy of `replace-key` overwrites the keys of a later backup

**Found by** a model acting as tester, by following [that remedy](recovery-after-key-replacement.md) after several restores.

**How it shows.** An operator restores a backup that precedes `replace-key`, and moves the named file to `keys.json`. They then restore a later backup. No file has the key of its state realm, so the accounts that were created under that key cannot sign in. The command succeeds, and leaves their devices live.

**Cause.** The command keeps a `keys.json` that it replaces, but not the one that it tells the operator to overwrite.

**Fix.** The command keeps the present file too, before it names the earlier one.

**Test.** `persons/key_remedy_overwrites_keys_of_later_backup`.
