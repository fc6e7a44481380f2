# A former station took a realm back from a recovering station

**Found by** a model acting as tester: `peers/former_station_retakes_realm`.

**How it showed.** The backup preceded the takeover. The former station pushed another commit in place of its transfer, and an honest member then reported six commits of the recovering station. `recover` exited with 0 without them, and the station forwarded its clients' writes to the liar.

**Cause.** The liar's branch made no claim, so the realm had no opening. A forked claim in a realm without an opening was taken for a late one, and only answered.

**Fix.** A forked claim is late only if its fork is among the station's final commits. Any other creates the opening, and then replaces the mirror or stops the realm. That includes a released realm which has returned.

**Cost.** None measured. A restored node can serve the liar's branch until the honest member has reported.

**Tests.** The case, and the model's planted bug `DropsClaimsBesideMirror`.
