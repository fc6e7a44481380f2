# A station accepted a realm that could not fit

**Found by** a model that read the documents, and reproduced by a model acting as tester: `transfer/oversized_transfer_blocks_realm`.

**How it showed.** The import stopped at the budget of a station without an archive. The realm took no commit, and could not be transferred back.

**Cause.** Nothing compared the realm's size with the budget before the transfer committed.

**Fix.** `accept-transfer` fails with `limit_exceeded` if the realm exceeds what the governed realms leave of the leader's budget.

**Cost.** The size of a long log is extrapolated, so it can be wrong for a realm of very uneven commits. A first version counted erased and expired bodies, and refused small realms (`transfer/erased_bodies_block_transfer`).

**Tests.** The case, and `transfer::node_settings::station_without_an_archive_accepts_no_realm_whose_bodies_exceed_its_budget`.

**A second fix.** That estimate lacks growth after the acceptance (`transfer/growth_after_acceptance_blocks_realm`). Before it orders the transfer of a realm of 1 MiB or more, its station now asks the new one for its room on channel 50, measures its own copy, and refuses with `limit_exceeded`.
That delays such a transfer by one call, by 2 s if the new station is silent, and by the measurement if the realm may not fit.

**What remains.** Without an answer, or if the measurement takes over 4 s, the transfer commits unchecked. Such an import can still wait for a larger budget or an archive.
