# A circle that is joined at a node of 6391ee76 repeats at an upgraded node (open)

**Found by** a model by reading, and shown by `upgrade/circle_joined_at_released_node_repeats`, which is expected to fail.

**Cause.** The released node sends the circle's new events and no marker. The upgraded node then sends a [backlog](../backlog-of-a-later-circle.md) from the circle's creation.

**Not built.** A client that marks the circle as sent when it gets such an event repeats nothing, but omits the circle's earlier events, which is worse. An exact fix needs a marker with two ranges, in all three SDKs and the node.
