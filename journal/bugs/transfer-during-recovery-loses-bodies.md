# A transfer during a recovery lost private bodies

**Found by** a model acting as tester: `recovery_bodies/transfer_during_recovery_loses_bodies`, which is also the test. Release 3790743 has the bug.

**How it showed.** The new station's recovery waited for a third organization after the former station had reported. A transfer committed, and the former station restarted before the bodies were fetched. The third report opened the realm without 180 of its 205 bodies, and the former station deleted its copy.

**Cause.** No import required the bodies during a recovery, because a recovery asks each peer for them. It does not ask a peer that has already reported.

**Fix.** Every import that ends in a transfer to this station asks the former station for each absent body, and fails without an answer. A recovery's import also supplements the archive from that station, as an ordinary transfer does.

The first version stalled a recovery, which `recovery::later_peer_opens_no_dropped_realm_with_a_prefix_of_its_log` showed. A recovered prefix can end in a transfer that was completed before the loss,
and its former station then has no copy to answer from. Such a prefix now needs no answer once a member has shown a later commit.
A tester then showed two more stalls (`recovery/mutual_recoveries_deadlock`, `recovery_transfer/skipped_former_station_stalls_realm`). A recovery now records the acceptance again, and postpones a transfer whose former station does not answer until it signs.

**Cost.** While the former station is unreachable and bodies are absent, the realm stays closed.
