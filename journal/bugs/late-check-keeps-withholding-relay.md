# A late first check did not bypass a withholding relay

**Found by** `check byzantine` in three runs on a loaded machine: the mock never got `BypassRelay`. Two runs of the old build alone did not repeat it, so both causes are from reading.

1. The mock answered a node's next `Subscribe` with the withheld head as `Changed`. That could overtake the `Relayed` head, and the node then had no reason to blame the relay. The mock now repeats it as `Relayed`.
2. A node whose first check ran over 8 s late pulled the commit without asking for a bypass. It now makes the second check first. A unit test fails without that.

**Open.** `deep_evidence` timed out in two of those runs, and once with `nice 19`. Its node needs 6.3 CPU seconds on two threads of nice 9, to verify 133,000 signatures. With two other runnable threads per core they get about 6% of one each, which nearly uses up the 60 s. So it needs a machine that is not oversubscribed, and its limit is unchanged.
