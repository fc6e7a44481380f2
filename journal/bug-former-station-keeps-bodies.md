# A former station without a member keeps bodies (open)

**Found by** a tester (a model), from a caveat in the documents. `known/former_station_keeps_bodies` shows it.

**Cause.** A former station releases a realm once its mirror has a commit of the new station. Without a member it may receive none.

**No fix has been built.** The former station can ask the new one whether it has committed after the transfer, which is as strong a proof. It cannot then simply release the realm:
it has no mirror, and only it can certify the removal of an organization that left during its tenure. Erasing the bodies in place is unsafe, because a returning realm is imported on top of that copy.
So each node must first copy the log without bodies, and with a certificate of the transfer, into its mirror, within its disk budget.
