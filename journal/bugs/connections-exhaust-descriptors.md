# Connections stop the listener or end the process

**Found by** models acting as testers: `overload/full_listener_stops_accepting`, `overload/peer_connections_stop_node` and `overload/first_read_aborts_without_descriptors`.

**How it showed.** With a limit of 1,024 open files, a node stopped accepting clients, exited because storage could not open a file, or aborted at its first read.

**Cause.** A closed connection stayed a candidate for eviction while a cancelled read referred to it, and the listener then waited for ever. The peer port took 1,024 handshakes and any number of sessions
whatever the limit was. The threads for reads started at first use, which needs descriptors.

**Fix.** A connection leaves the table with its socket, and the listener evicts until there is room. `descriptors.rs` divides the limit, and keeps 3/16 from all connections.
At the limit on handshakes, silent and slow ones are closed. The threads start with the node.

**Test.** The three cases, and `an_idle_connection_is_closed_before_an_older_busy_one`.

**Cost.** Four idle threads. Below a limit of 32,768, fewer handshakes run at once. If peers take over 1/32 of the limit, clients get less than 3/4. Storage's own use is not bounded by its share.
