# The order of a request depended on its size, its route and its repetition

**Found by** a model acting as tester, with five cases in `history/`.

| Case | Cause | Fix |
|---|---|---|
| `large_request_retry_deletes_record` | A request above 4 MiB runs in parts, and the check for overtaken events sees one part | A part ends after a post where it can. If it ends with a refusal that a repetition could reverse, the rest of that realm is not sent |
| `two_signers_reorder_request` | Another organization's event was relayed, and the next one was ordered at once | A change of the signer's organization starts a new part |
| `delete_and_erase_request_refused` | The redaction was judged before the deletion was applied | If that refuses it, it and the rest of its realm in the request get a second proposal, still guarded against other copies |
| `revoked_successor_reorders_retry` | The event of a revoked signer is only looked up, and did not count as a successor | The check covers the lookups of the batch |
| `full_station_reorders_request` | A forwarded message named its requests only if one had a precondition before another event | It names them whenever one has two events |

The test of the fourth found one more cause: a forwarded message had all lookups before all entries, which tore its requests apart. They are now kept together.

**What failed.** A first version also started a new part at such a redaction, and refused the events behind a failed precondition. The independent history check found
thousands of needless refusals, and one of a committed event. Unsent events are now `unknown`.

**Cost.** Each part takes a round of its own. If a part ends with a failed precondition, the client must submit the rest without it: the whole request stays `unknown` there.
The last two fixes need this version at the signer's organization too. No message format has changed.

**Tests.** The last four in `batch_order`, and `disk_budget::full_station_answers_retries_and_keeps_the_order_of_a_forwarded_request`.
