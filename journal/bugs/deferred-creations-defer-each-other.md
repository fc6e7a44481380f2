# Deferred creations of a circle deferred each other

**Found by** a model acting as tester.

**How it showed.** With 30 ms per fsync, a creation of a circle is refused by the realm's rules while three more of that name arrive. None commits: the leader replicated 94 proposals in 4.2 s, and then answered all three with `unknown`. No answer is wrong, and a client's retry can succeed.

**Cause.** `register_entries` lists every checked event of a proposal before it is judged, so a deferred one counts as undecided until its proposal ends. It is then assembled again at once, while its rival's proposal is in flight, and the reverse, until `request_timeout`.

**Fix.** A proposal marks a creation that it defers for a concurrent rival, and later proposals ignore it.

**Test.** `writes/deferred_creations_defer_each_other`. It needs requests that overlap in time, and tries 100 rounds.
