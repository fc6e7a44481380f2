# A realm that returned while the archive failed lost archived bodies in a restore

**Found by** a model that read the code, and reproduced by a model acting as tester: `recovery_archive/returned_realm_loses_archived_bodies`.

**How it showed.** A realm's departure erases its archived bodies. When it returned, the station tried one round of archiving, and opened the realm after a failure or
after 20 s. The other station deleted its copy at the first commit. A restore from a backup then had no copy of a private message that had once been archived.

**Fix.** The realm stays closed until a round has succeeded, and `doctor` names the cause. The other station therefore keeps its copy. Opening at once and telling the
other station when to delete would keep the realm available, but only if both stations are upgraded.

**Cost.** A returning realm takes no commits while its station's archive fails.

**Test.** `archive::recovery::returned_realm_opens_only_once_its_history_is_archived_again`. The test
`members_supply_the_bodies_of_a_returned_realm_that_was_not_archived_again` relied on the old behaviour for its set-up. It now restores an older copy of the archive, and asserts the same.
