# The benchmark understated a catch-up, and rotated all keys at once

**Found by** a model, in runs with 300 organizations.

**How it showed.** `catch_up_seconds` was too low when faults overlapped, and `mass_key_rotation` ignored its duration.

**Cause.** A delivery was timed from the end of the last fault on its path. The rotation started all its batches together.

**Fix.** The time runs from the first end, and pauses while another fault impairs a whole organization of the path. The batches are spread over the duration (0071fcf8).

**Test.** `overlapping_fault_does_not_restart_a_catch_up`. The spread has none.
