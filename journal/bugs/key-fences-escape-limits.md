# Key fences filled stations and refused other people's transactions

**Found by** a model acting as tester, in the unreleased [fences](other-client-refused-before-commit.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reader of another organization took a station's ledger to 127% of its budget of 16 MiB with 370,000 refused keyed deletions | Each fence appends about 90 bytes. No share counted them, and a deletion passes a full disk and a used share because it commits only if it ends something | A fence counts against the share. The leader's `OrderWithoutFences` names the organizations without room, whose refusals become `storage_unavailable` if they need a fence | `disk/refused_keys_pass_disk_share`, `disk/refused_keys_grow_full_station` |
| While a reader sent refused transactions, every keyed transaction of his colleagues ended with `stale_basis` | An organization shared 256 fences per realm, and each refusal ends a dictated token | A person and their agents have their own 256 | `writes/colleague_fences_other_keys` |
| With `--retry-timeout 0s`, a key stayed refused for as long as its realm was idle | The Rust SDK took the dictated token for a retry | The first token is used at once, whatever the timeout | `writes/fenced_key_needs_retry_timeout` |

**Rejected.** The leader could pass only the keyed deletions that its ledger accepts. It judges single events, so two deletions of one record in a transaction would still add a fence.

**Cost.** Without room, a keyed deletion that meets a hold or a missing record gets a retryable error instead of that verdict. Fences take memory per person instead of per organization: up to 256 values per member and realm, which never expire and which no memory limit counts. One agent's refusals can still delay its person's other keys.

**Open.** `overload/key_fences_escape_memory_limit` is expected to fail: after 256 refusals in each of 1,500 idle realms, a restarted node with a limit of 10 MiB used 20 MiB more than before, and none more without keys.
