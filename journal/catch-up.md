# Catching up at the capacity of three links

## Problem

The [fixed spread](backlog.md) made every catch-up take at least 10 s, and the leader still pushed all that clients had held back. `heal-uplink.toml` took 12.4 s, and 10.5 s without any limit on the links.

## Design

| Change | Why |
|---|---|
| A signer's backlog leaves through a window that follows the station's latency | It uses spare capacity, and yields to the organizations that were never cut off |
| A member that returns asks the station for heads instead of runs | It then pulls the new backlog from the followers too |
| A stream whose queue stands for 250 ms is treated likewise | The heaviest streams starve first on a full link |
| Deferred pulls start early while the member's timers are on time | The spread is now only a deadline |
