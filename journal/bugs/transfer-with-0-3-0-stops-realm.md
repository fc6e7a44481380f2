# A transfer with a node of 0.3.0 could stop a realm for good

**Found by** a model that audited the documented limits.

**How it showed.** With such a node in either station, the transfer committed before the copy. The realm then took no commits until the copy ended, or never if it did not fit or the former station was lost.
A dishonest new station got that order by claiming to run 0.3.0.

**Cause.** The old order was kept as a fallback, behind three size estimates that could not make it safe.

**Fix.** Both sides refuse with `upgrade_required`. The realm's station does so for its own nodes and for the next station's. `accept-transfer` signs only after the present station has answered that it copies first,
because 0.3.0 needs nothing but that signature. The estimates and the calls of the old order are deleted. The next station answers 6391ee76 with a refusal instead of `Unsupported`, which that release takes as leave to commit.
It tells 0.3.0 that it has no space, so that version refuses an earlier acceptance for a realm of 1 MiB or more. Below that it asks nothing, and the transfer finishes as a stored one.

The takeover without a copy stays, for stored transfers and for a station that lies about its version. Such a station can stop its own realm in any case.

**Cost.** No transfer during a rolling upgrade from 0.3.0. `accept-transfer` needs the present station, and waits up to 10 s for it.

**Tests.** `transfer/transfer_with_previous_release`, `generations/mixed_station_lacks_generation`, and the Byzantine scenario `transfer_needs_confirmed_copy`.

## The tests met only the old order

`check byzantine` and 25 cases injected `commit_before_copy`. The check now injects nothing: its mocks confirm copies, and two scenarios lie on either side of one. Sixteen cases run the default order, and nine of them also
the old one as `*_uncopied`. The eight `skip_*` cases and `expiry_mark_drops_unexpired_message` keep the injection, because `--skip-bodies` needs a committed transfer whose bodies are absent, which a confirmed copy excludes.
The default order passed all sixteen without a change to the product.

The fault check signed an expired transfer again without a bound, each time with a new timeout. One timeout now covers all signatures. `require_commit` had the same loop.
