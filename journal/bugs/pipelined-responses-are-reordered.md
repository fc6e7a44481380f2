# HTTP/1.1 responses were reordered without the upgrade

**Found by** a model that compared the code with RFC 9112, 9.3.2. A request id alone allowed any order, so a pipelining proxy could have mismatched responses.

**Fix.** Until status 101, requests run one at a time. Running them concurrently and buffering the responses would keep the speed, but the RFC allows that only for safe methods, and the Rust SDK upgrades anyway.

**Test.** `requests_with_ids_are_answered_in_order_without_the_upgrade`.
