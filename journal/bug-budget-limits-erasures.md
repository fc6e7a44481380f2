# Open: the end of the disk budget refuses erasures, and three writers pass it

**Found by** a model, by reading. Another reproduced each with a budget of 16 MiB and no archive. No fix was built, and the cases are expected to fail.

| Case in `known/` | How it shows | Cause | A fix needs |
|---|---|---|---|
| `full_station_refuses_removal` | After thousands of redactions, a removal gets `storage_unavailable` | Each erasure appends a commit, and all share one limit | Room reserved with each membership and message for its erasure |
| `full_file_system_refuses_removal` | With 16 MiB free and no budget, a removal gets `storage_unavailable` | The file system's last 32 MiB are for revocations alone | The same |
| `revocations_exceed_budget` | 17.4 to 18.1 MiB | Revocations have no limit, since a refusal would keep a grant alive | Room reserved with each grant |
| `start_above_budget_keeps_growing` | A ledger of 18 MiB grows by 1.2 MiB | Such a node limits no erasure | To refuse them, which is the first row's bug |
| `checkpoint_exceeds_budget` | A peak of up to 17.2 MiB, sampled in 2 of 5 runs | A changed state is written whole beside the old one | To refuse content earlier by the size of the states, or to write only their changes |

`authority/full_station_refuses_batched_removal` needs no budget either. Below `reserved_disk_bytes`, a removal that follows a post of its realm in one request is refused with the post, since a request keeps its order. In the other order it commits.
