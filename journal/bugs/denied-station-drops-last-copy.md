# Denying a lost station deleted the last copy of its realms

**Found by** a tester of the operator's tools.

**Symptom.** The manual and an error message recommend `denied_stations` for a station that is gone. Seconds after the restart, the mirror deleted every message and record value of that station's realms, on an almost empty disk.

**Cause.** A denied station's realms counted as given up, which overrides the rule that a mirror drops only what it can fetch again.

**Fix.** Only `denied_realms`, which names the realm, gives it up. The advice to deny a realm also names `kept_realms`.

**Test.** `successors/denied_lost_station_drops_last_copy`.

**Cost.** Freeing the disk space of a denied station needs its realms in `denied_realms`.
