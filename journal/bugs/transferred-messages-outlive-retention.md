# Transferred messages outlived their retention in the archive

**Found by** a tester (a model), on real processes.

**How it showed.** A realm was transferred to a station that had archived a younger commit. Its messages stayed in the archive for up to twice `message_retention`.

**Cause.** Expiry stopped at the first volume of the catalog that was not past retention.

**Fix.** The leader queues the volumes that expire before an earlier one, and writes their tombstones when they are due. Readers already accept a tombstone that the catalog does not record.

**Tests.** `transfer/transferred_messages_outlive_retention`, and `volume_expires_before_an_earlier_one_with_younger_commits` in the archive crate.

**Cost.** A leader reads the catalog's unexpired entries once per start. The reported size of the archive includes such messages until all earlier volumes have expired.
