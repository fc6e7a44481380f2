# A realm whose private bodies do not fit is accepted (open)

**Found by** a model that tested 855aef2. A station with a budget of 32 MiB accepts a realm with 40 MiB of bodies in a circle where it has no member. The realm then takes no commits.

**Cause.** To stop refusing realms whose bodies had been erased, 855aef2 made the size check sample commits and ignore such circles. It also moved its Rust test to the root circle, which hid this. No fix has been tried.

**Test.** `known/oversized_private_transfer_blocks_realm` has that test's former scenario, and is expected to fail.
