# Keeping ages across a transfer erased messages on nodes without retention

**Found by** a model that reviewed the unreleased fix of [transfer-restarts-retention.md](transfer-restarts-retention.md).

**How it showed.** A former station without `message_retention`, and without room for a second copy, answered `gone` for its old messages. So did the siblings of a new station's leader if only the leader had that setting.

**Cause.** The new station erased imported bodies within seconds, by the ages in its mirror, before the former station had deleted its copy and fetched the realm again. The erasure was a replicated command, which every node applied whatever its setting.

**Fix.** That change is reverted, since a late expiry is less harmful than a loss.

**Tests.** `transfer/former_station_loses_inherited_expiries` and `transfer/transfer_expires_messages_of_siblings`. Both are slow cases.

**Cost.** A transfer restarts the age of messages again.
