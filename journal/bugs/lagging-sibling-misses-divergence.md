# A lagging node followed its sibling onto an abandoned branch and reported nothing

**Found by** `check faults --seed 810241 --duration 30`, as a missing `diverged` at one node.

**Cause.** A sibling's proof of the fork arrived before its commits. The node judged it at a head before the fork, and never again.

**Fix.** If the proof leaves the realm running, the node pulls the sibling's log up to the fork, and judges it again.

**Test.** `forks/lagging_sibling_misses_divergence`.
