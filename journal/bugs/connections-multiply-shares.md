# A client with many connections takes a whole queue

**Found by** a model that read the caveats in `docs/station.md`.

**How it showed.** Each new connection could reserve all that was free, and got its own turn. Other clients got `overloaded`.

**Cause.** Queues were shared only by connection and signer.

**Fix.** They are first shared by source address. The address is the high half of the connection's id, so followers send the same bytes as before. An older follower's connections count as separate addresses.

**Not possible.** Telling clients apart behind one address. A submission needs no token, and anyone can replay an event, so a share per signer would let one client use up another's.

**Test.** `an_address_with_many_connections_leaves_room_for_the_largest_request` and `an_address_gains_nothing_by_opening_many_connections`.

**Cost.** Clients behind one proxy together get 93% of a queue, and under overload as many turns as one direct client.
