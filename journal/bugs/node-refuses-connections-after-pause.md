# A node refused connections after a pause

- **Found by:** two models, once each, on a loaded machine.
- **How it showed:** While two nodes were paused, the third refused connections, and had logged nothing. In `records/lagging_mirror_voids_claim`, a mirror refused them after SIGCONT, and the case had deleted its log.
- **Cause:** unknown. The kernel's log showed no fault or lack of memory for the first. Neither exit status was recorded, so a signal from outside is not ruled out. A third model showed that a stopped node dies silently of SIGHUP when its shell job ends.
- **Open,** without a test: the first passed 8 repetitions, and that case 300 on the release build. 5,122 pauses under load ended no node.
- **A further attempt** paused one to three nodes that shared a CPU, 99 times for up to 5 s. Each time, 300 connections waited at each of their ports and were closed or reset before SIGCONT. Every port then accepted a connection.
