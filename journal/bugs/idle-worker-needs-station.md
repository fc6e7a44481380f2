# The worker of an empty queue failed while the station was down

**Found by** a model's history check, as `station_unavailable` on `free-tasks`. The test is `records/station_outage_ends_idle_worker`.

**Cause.** Since queues judge holds by the station's time, a member's node failed the request if it could not get that time. A worker that was already waiting for tasks then ended with an error after its retry timeout, which it had not in 0.3.0.

**Fix.** A proposal only advises, so the node continues from the station's last report on its monotonic clock, or else takes its organization's time. `unreadable-holds` asks for the time only if it has records to scan. `dead-tasks` is a verdict, and still needs the station.

**Cost.** While the station is silent instead of down, each search first waits up to 3 s for it.
