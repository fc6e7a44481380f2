# A membership of 0.1 became pending after a restore (partly open)

**Found by** a model, when `files_of_format_2_still_open` failed once at a load of 300 on 32 cores.

**How it showed.** An organization restored a backup of 0.1, and another station stayed down for the first 30 s. The memberships in that station's realms were then pending, so their names did not resolve until `realm accept`.

**Cause.** The heads that separate the memberships of 0.1 from later invitations are stored once, when the node first lists realms. It waits for a silent station for only 30 s, and a restored node has no mirror.

**Fix.** A node that may lack realms then also stores its station time. A membership counts as earlier if the organization admitted an event before that time whose basis includes the membership. The realm's station can forge neither the admission nor the basis.

**Cost.** In such an organization, a list reads up to about 1,024 entries of each realm that is not otherwise accepted.

**Tests.** `membership_of_format_2_stays_accepted_if_its_station_returns_late`. `recovery_evidence/restored_reader_becomes_pending` asserts that a later invitation stays pending.

**Open.** A realm stays pending if no such event is among the 1,024 entries after the membership, or the node has dropped them. That case is therefore expected to fail.
Trusting a late station's heads or commit times would let it add a person to a new realm, and so capture a name that the person uses.
