# A recovered former station never fetched a realm that it had transferred

**Found by** a model acting as tester, with random operator actions. The test is `recovery_transfer/recovered_former_station_stalls`. Release 3790743 has the bug.

**How it showed.** After a recovery with an archive, the former station answered `replica_behind` for the realm until its nodes restarted.

**Cause.** The archive's import ended before the transfer, which closed the realm to peers. The catch-up machine dropped the new station's pending claim without asking for its heads again, and an idle realm's head is not repeated.

**Fix.** Dropping such a claim requests the source's heads again.

**Cost.** One more listing of heads, within 6 s.
