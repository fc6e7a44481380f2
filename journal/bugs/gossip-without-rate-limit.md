# Directory gossip had no rate limit

**Found by** a model that read the code.

**How it showed.** Each request could make a node verify 32 copies of an entry with 255 rotations, on the connection's task.

**Cause.** Each handler had to apply its own limits, and this one had none on its rate.

**Fix.** The transport has one table of limits, without which a channel cannot be opened to other organizations. Gossip has a rate in it. A message counts one entry per organization, and a response only those that were requested.

**Test.** The scenarios `gossip_flood` and `channel_payload_limits` of `check byzantine`.

**Cost.** An exchange beyond the rate fails and is repeated by the next round.
