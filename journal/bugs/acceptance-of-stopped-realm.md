# A station accepted a realm that its mirror had stopped

**Found by** a model acting as tester: `transfer/mirror_quota_blocks_transfer`.

**How it showed.** `accept-transfer` succeeded although the node had paused the realm under `max_bytes_per_station`. It never applied the transfer, so nobody could write.

**Cause and fix.** The acceptance was signed from the mirror's state alone. It is now refused, with the reason, while the node's policy or an incident stops the realm.

**Test.** `transfer::node_settings::station_accepts_no_realm_that_its_mirror_refuses`, which fails on the release.

**What remains.** A quota that is reached between the acceptance and the transfer still pauses the realm until the operator raises it.
