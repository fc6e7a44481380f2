# A transfer during a recovery loses bodies (open)

**Found by** a model acting as tester (`operator/transfer_during_recovery_loses_bodies`, `operator/unfinished_recovery_loses_returned_bodies`).

**How it shows.** A realm that is transferred to a station with an unfinished recovery opens without private bodies, or before they are archived again. The former station then deletes its copy.

**Cause.** Any recovery switches off the import's checks for bodies and for the archive.

**Tried.** fc291a7 kept those checks during a recovery. With it, `later_peer_opens_no_dropped_realm_with_a_prefix_of_its_log` timed out, so it is reverted.
