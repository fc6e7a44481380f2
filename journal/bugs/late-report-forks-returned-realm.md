# A late report opened a returned realm at the backup's head

**Found by** a model, by reading. Another reproduced it.

**How it showed.** A realm left a station and returned after its backup. After `station recover --skip-unreachable`, the skipped former station reported, and the recovery ended and opened the restored log.
The leader served no read, because its mirror was ahead. Once that mirror was deleted, a post committed at the position of the first transfer, which forked the realm.
If only the return was lost, the realm stayed unreadable until the operator accepted the transfer again.

**Cause.** Once the station signed, a report left each log that ends in a transfer to the transfer's job, and replicated nothing about it. That job refused the acceptance, whose record the restore had lost.

**Fix.** Before any report counts, the station closes a restored log that ends in an earlier own tenure, and records the acceptance again.
A realm that awaited dropped commits could likewise open without those that a late member had returned beyond the awaited one. They are now imported first; that change has no test.

The first version also closed a realm that the operator had reopened, for good if it took a commit during the report. A model that reviewed it showed that with `recovery/late_return_closes_reopened_realm`. Such a realm now closes only when its import begins.

**Cost.** A late report by the former station can make the station honour an acceptance under a key that was retired after the backup, as a timely report could.

**Test.** `forks/late_report_forks_returned_realm`, also with `--left-before-backup`.
