# A node that rejoined during a transfer never had a complete realm list

**Found by** a model acting as tester, under random load with a restored disk.

**How it showed.** The node served every realm, but its list stayed `is_incomplete`, `tail --all` failed, and no offboarding finished through it.

**Cause.** The former station reported the realm before the import. A report ended only when its realm got a floor, which a realm of the own station never gets.

**Fix.** Each round also removes the own station's realms from the reports.

**Test.** `transfer/rejoin_during_transfer_keeps_list_incomplete`.

**Cost.** One head lookup per reported realm and round, while floors are incomplete.
