# Two faults of the comparison with peers' clocks

**Found by** a model that tested [the comparison after a reboot](retention-trusts-stale-evidence.md).

## Silent peers hide a correct clock

**Symptom.** Four reboots with clocks that are ahead erase a message that is a minute old, although a peer with a correct clock runs.

**Cause.** `find_earlier_peer_time` asks 6 nodes at a time in the order of their ids, and each query may take the whole 3 s. Six silent nodes at the start of the directory keep all others from being asked, at every station and every boot.

**Fix.** `run_peer_queries` starts with 6 queries and doubles that limit every 400 ms, up to 384. The [check for a replacement](replaced-station-serves-clients.md) had the same 6 slots in random order, and now uses it too.

**Cost.** A start makes more handshakes if the first ones take over 400 ms. Over 384 silent nodes can still hide the others.

**Test.** `retention/silent_peers_hide_correct_clock`.

## A slow peer postpones expiry at a station that ran throughout

**Symptom.** One follower of three reboots, and the only peer's clock is an hour behind. The leader then serves a message past its expiry. The comparison introduced this.

**Cause.** The rebooted node takes its lead for a step of the station's clocks, although its siblings have measured none. Its record excludes the time since the last renewal from every message's age, which is up to 12 hours per reboot, for good.

**Fix.** A rebooted node also asks its siblings, on channel 60, for the time that their saved boot time predicts. It takes the first answer as its own reading, and uses peers only if no sibling has one within 3 s.
Merely skipping the peers would be wrong: a node without a reading can renew the record after a real step, before a sibling records that step. A sibling of 0.3.0 does not answer.

**What remains.** If no sibling answers with a reading, as after a reboot of all nodes or of a sole node, and only peers with slow clocks answer, their time still postpones expiry at that boot.
With one partner, the station cannot tell whose clock is wrong, and late expiry is preferred. One peer with a right clock ends the effect, and a peer cannot cause a reboot.

**Test.** `retention/slow_peer_clock_postpones_expiry`.
