# A removed organization read new bodies through a pending transfer

**Found by** a model acting as tester: `peers/removed_next_station_reads_bodies`.

**How it showed.** An organization kept a transfer to itself pending. For 15 s after its removal it read each new body, also of circles that were created later.

**Cause.** One authorized submission entitled the next station to every cursor until the transfer's timeout.

**Fix.** The entitlement stores the transfer's event and the head at which it was authorized. A request beyond that head repeats the whole authorization, which also sees a demoted or revoked owner. No request is served to an organization without a member.

A fixed bound at the last submission's head would be simpler. The next station imports through its mirror's head, which in a busy realm is always beyond that bound, so its copy would never end.

**Cost.** A read barrier and one small proposal for each request of bodies that were committed since the last submission.

**Tests.** The case, and `peers/demoted_next_station_reads_bodies`.
