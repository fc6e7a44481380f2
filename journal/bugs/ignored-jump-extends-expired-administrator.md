# Open: an expired administrator enrols and revokes while a jump is ignored

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md).

**How it showed.** A machine is paused for two days, and its clock is right afterwards. An administrator whose grant of one hour has expired enrols a person, who stays, and revokes another for good. An expired agent issues a sub-agent's grant. Their reads and realm events are refused.
It takes a pause of running nodes in earlier builds, and since `clock-reference.bin` also one of stopped nodes.

**Cause.** `screen_events` leaves every verdict that depends on the time to the state machine. That judges by the proposal's time, from which the filter has removed the jump.

**Likely fix.** While `find_first_ignored_time` returns a time, keep the early verdict at the barrier's time, as the admission of realm events does. Such a refusal is not final if the clocks are corrected, so it should be retryable. Other expiries that the state machine judges, such as those of enrolment codes, were not tested.

**Test.** `persons/expired_administrator_enrols_after_pause`, expected to fail.
