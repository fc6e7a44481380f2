# An expired administrator enrolled and revoked while a jump was ignored

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md).

**How it showed.** A machine is paused for two days, and its clock is right afterwards. An administrator whose grant of one hour has expired enrols a person, who stays, and revokes another for good. An expired agent issues a sub-agent's grant. Their reads and realm events are refused.
It takes a pause of running nodes.

**Cause.** `screen_events` leaves every verdict that depends on the time to the state machine. That judges by the proposal's time, from which the filter has removed the jump.

**Fix.** While a jump is ignored, the verdict by the clocks stands, as for realm events. The expiry of enrolment codes was not tested.

**Test.** `persons/expired_administrator_enrols_after_pause`.
