# A delayed completion ended the next recovery

**Problem.** A recovery with all reports waits up to 60 s for a sibling's log of heads, and then proposed `AdvanceRecovery(Completed)`, which named no recovery. If the operator started another one with a new key in that time, the command ended that one, without its member list, its reports or `BeginRecovery`. The station then signed. A skip had the same race over 2 s. Found by reading every path on which a station signs before `BeginRecovery`.

**Fix.** `ResumeSigning` carries the key epoch that the leader read before its checks, and the state machine ignores it under another. A second check at the leader would only have shortened the race.

**Test.** `delayed_completion_does_not_end_the_next_recovery`.
