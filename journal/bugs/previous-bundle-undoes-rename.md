# Open: a key from a previous bundle makes the next rotation undo a SCIM rename

**Found by** a model acting as tester. No fix caused it. With [the choice of the last grant](rotate-key-selects-former-name.md), the former name wins always, and no longer by chance.

**Symptom.** After a rename, `person rotate-key --keep-old-keys --previous-bundle FILE` adds a key from a bundle with the former name. The next plain `rotate-key` leaves the person with only that name.

**Cause.** The first command copies the bundle's name, since it needs no live credential and so looks up none. `find_latest_name` takes the person's last grant for their last rename.

**Possible fix.** Look up the name in the first command too, and use the bundle's only if the lookup is refused.

**Test.** `persons/previous_bundle_undoes_rename`.
