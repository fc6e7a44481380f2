# A membership of 0.1 becomes pending after a restore (open)

**Found by** a model, when `files_of_format_2_still_open` failed once at a load of 300 on 32 cores.

**How it shows.** An organization restores a backup of 0.1, and another station stays down for the first 30 s. The memberships in that station's realms are then pending, so their names do not resolve until `realm accept`.

**Cause.** The heads that separate the memberships of 0.1 from later invitations are stored once, when the node first lists realms. It waits for a silent station for only 30 s, and a restored node has no mirror.

**Not fixed.** No code was tried. Storing a station's heads when it first answers would let it stay silent, add a person to a new realm, and so capture a name that the person uses. A pending realm is the safer error.

**Test.** `membership_of_format_2_stays_accepted_if_its_station_returns_late`, which is expected to fail.
