# A station refused valid and committed events for a failure that was not theirs

**Found by** models acting as testers: `overload/oversized_cycle_refuses_valid_events`, `transfer/padded_transfer_refuses_other_writes` and `writes/evicted_bundle_refuses_valid_events`.

**How it showed.** After a pause of 0.4 s under load, 5% of the posts were refused with `request_too_large`, some of them after their receipt. One padded transfer did the same.
A request with many large bundles got `unknown_evidence`.

**Cause.** Any error with a permanent code became a refusal of each event that it touched, without a search of the log. The errors came from a proposal above 8 MiB, since carried-over
entries and a transfer's path had no bound, and from bundles that evicted each other before their use.

**Fix.** `Slot::send_rejection` and `reject_jobs` can only answer `unknown`. A refusal needs a `Lookup`, which searches the log, or `refuse_copy`, which three places use: for an invalid
copy, for a relay to the wrong organization, and for a realm that cannot be routed. A failure of a whole control request, or after a control commit, is `unknown` too.
The triggers are gone as well: entries beyond 4 MiB get further proposals, an overlong path is refused on arrival, and a cycle pins the bundles of its events.

**Cost.** The pinned bundles of one cycle can exceed the cache's bound while it is verified, as those of peers' entries already could.

**Tests.** `transfer::retry_outcomes::padded_transfer_does_not_fail_the_other_events_of_its_proposal`, and the first and third case above, which need load.
