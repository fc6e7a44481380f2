# The main job at its limits, with 300 organizations

## The question for many machines

One machine cannot hold 900 nodes at 50,000 events/s, and the worst waits of 6391ee76 did not reproduce on one: the catch-up after a power loss, the stall of a key rotation, and a leader on a starved host.
With followers that serve the backlog, admission that follows the uplink, revocation segments and the handover on steal time, what do `storm.toml`, `outage.toml`, `consortium.toml` and `sparse.toml` give at the full size? Is every catch-up within 30 s, and what is last now?
