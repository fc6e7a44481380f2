# An expired administrator enrolled and revoked while a jump was ignored

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md).

**How it showed.** A machine is paused for two days, and its clock is right afterwards. An administrator whose grant of one hour has expired enrols a person, who stays, and revokes another for good. An expired agent issues a sub-agent's grant. Their reads and realm events are refused.
It takes a pause of running nodes.

**Cause.** `screen_events` leaves every verdict that depends on the time to the state machine. That judges by the proposal's time, from which the filter has removed the jump.

**Fix.** While a jump is ignored, the verdict by the clocks stands, as for realm events. A second tester showed that an earlier valid event of the request still left the verdict to the state machine; an expiry now stands there too. The expiry of enrolment codes was not tested.

**Tests.** `persons/expired_administrator_enrols_after_pause`, its `_stopped` form, and `persons/expired_administrator_follows_valid_event`.
