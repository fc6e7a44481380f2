# A full station gave no receipt for a retry

**Found by** a model that read the documents, where it was a stated limit.

**Cause.** A lookup waits for a proposal, and a full station makes none.

**Fix.** Only a refusal needs that proposal. A full station now searches its log and signs the receipt of what it finds. The other events stay `unknown`.

**Cost.** One search of the log for each event that a full station turns away.

**Test.** `disk_budget::full_station_answers_retries_and_keeps_the_order_of_a_forwarded_request`.

**What has no fix.** While the archive fails, the retry of an archived event is `unknown`: its receipt needs the commit's entries, and the archive has the station's only copy.

**Examined by reading, and unchanged.** During a key rotation, submissions ended as `unknown` with `invalid_certificate`. One place gives that outcome: the signer's organization withholds
a receipt that it cannot verify, as when the certificate is in neither its ledgers nor its directory. That is never a refusal, and all SDKs repeat the request. The recorded runs were not repeated.
