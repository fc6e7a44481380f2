# Key epochs from the clock

**Problem.** `certify` used the request's counter plus one. The request comes from the restored data, so two restores of one backup certified the same epoch for different keys.
Members then could not order the two histories (`abandoned_history`, `reused_key_epoch`), and `install-key` took a second key for the first (`second_key`).

| Option | Result |
|---|---|
| Ask peers for the epochs that they have seen (0.3.0) | Fails when those peers are down or have lost their checkpoints |
| A counter file beside the root key | The root key is copied and restored too, often to read-only media |
| A random counter | Unique, but not ordered |
| **Seconds since 2025** | Ordered without any stored state. A `u32` lasts until 2161. `certify` waits for its second to end: 0.5 s on average |

**Wrong clocks.** The root key's machine is offline, so its clock is the least reliable one. Each file therefore carries its writer's time, and its reader refuses one from over 60 s in the future.
`certify` so notices a clock that is behind, and `install-key` and `recover` one that was ahead. A limit on a request's age would have caught the second case earlier, but would refuse a request that takes a week to reach its key.

If both machines are wrong alike, the epoch can still be too low. A recovery then stops at the first claim of a later key, and names `--counter`.

Test: `recovery/wrong_clock_repeats_key_epoch`.
