# Journal

Each note records one design decision: the problem, the options with their numbers, and what failed. Notes describe the code of their time; [docs/](../docs) describes today's.
[bugs/](bugs) has one note per fixed or open bug, and [experiments/](experiments) the code of paths that were not taken.

## Protocol and verification

- [The signed format, and the holes closed in the validity rules](protocol-format.md)
- [The Merkle map's shape](merkle-map.md)
- [Signature verification](signature-verification.md)
- [The speed of the check on one core](check-speed.md)
- [Keeping event proofs at a few kilobytes](audit-proofs.md)
- [One judgment of keys](key-judgment.md)
- [What a retired key could still do](retired-key-review.md)
- [Revoking and renewing agents](agent-revocation.md)
- [Revocation logs in bounded memory](revocation-memory.md)
- [Revocation logs in segments](revocation-segments.md)
- [An audit needs one trusted hash](audit-head.md)
- [Offboarding as one replicated fact](person-revocation.md)
- [Transactions and idempotency keys](transactions.md)
- [Protected records and queues](records-and-queues.md)
- [Continuing a realm whose station is gone](successor-realms.md)

## Station and replication

- [The `Sequencer`, fewer Raft rounds and cheap repeats](sequencer.md)
- [The station's threads, queues and log bytes](station-pipeline.md)
- [Station cycles: pacing, fairness and apply](station-cycles.md)
- [A saturated station](station-throughput.md)
- [The cost of a Raft round](raft-round-cost.md)
- [Fewer rounds and barriers, and a busy leader's stages](fewer-rounds.md)
- [Why a Raft batch keeps its second fsync](raft-batch-sync.md)
- [Why `sparse.toml` misses its commit limit on one machine](commit-latency.md)
- [From openraft to raft-rs](raft-library.md)
- [The order of a repeated batch](batch-order.md)
- [Failover after a leader's process ends](failover.md)
- [Handing over from a slow or cut-off leader](sick-leaders.md)
- [The cost of a planned handover](handover-cost.md)
- [Recovery from stale, empty and damaged disks](stale-disk-recovery.md)
- [A running copy of a node](duplicated-nodes.md)
- [Clock jumps, membership changes and openraft's contract](clock-jumps-and-membership.md)
- [Asking the partners before signing without a silent voter](rollback-check.md)

## Recovery and transfer

- [Who may change the archive](archive-ownership.md)
- [The backlog of a circle that is joined later](backlog-of-a-later-circle.md)
- [A client's check holds at its event's commit](checked-commits.md)
- [One station per realm after a recovery](one-station-per-realm.md)
- [SCIM decides from the station's grants](scim-decides-from-grants.md)
- [One period and one start for a station](station-retention.md)
- [Key rotation, transfer and recovery](transfer-and-recovery.md)
- [Which keys a recovery trusts, and stopped realms at the read gate](recovery-key-bound.md)
- [Silence confirms no transfer](transfer-confirmation.md)
- [Tokens of a lost history](lost-history.md)
- [Key epochs from the clock](unique-key-epochs.md)
- [Labels, names and acceptances in a recovery](restored-annotations.md)
- [A recovery collects claims before it chooses a history](collect-before-choosing.md)
- [The succession is in the log](succession.md)
- [A transfer copies first and commits afterwards](copy-before-transfer.md)

## Federation

- [Peer identity, gateway discovery and dead peers](peer-connections.md)
- [Host names](host-names.md)
- [Outbound-only members and HTTP proxies](firewalls.md)
- [Push once, pull what is missing](federation-streams.md)
- [One state machine for catching up](catch-up-machine.md)
- [The mirror's intake as a state machine](mirror-intake.md)
- [What a gateway copies to its siblings](sibling-copies.md)
- [Relays for wide realms](relays.md)
- [A leader change without a storm of pulls](pull-storm.md)
- [Replay of a long history](replay.md)
- [Replay of a history with uneven commits](uneven-pages.md)
- [Limits on a peer's input](peer-limits.md)
- [Evidence, relays and idle cost with 300 organizations](many-organizations.md)
- [Refusing the programs of 0.1 and 0.2.0, and keeping their data](old-programs.md)

## Storage and erasure

- [Segment files, fjall or redb](storage-engine.md)
- [When the ledgers' dirty pages reach the disk](write-back.md)
- [The disk budget: what is built, and the design of the rest](disk-budget-design.md)
- [The archive and the release of local history](archive.md)
- [Dropping a mirror's history](mirror-dropping.md)
- [Erasing bodies from append-only files](body-erasure.md)
- [Erasing record values, closed realms and expired bodies](erasure-outside-the-log.md)
- [Bodies that will never come](gone-bodies.md)
- [One expiry time per message](message-expiry.md)
- [Damage in a mirror](mirror-damage.md)
- [Damaged literals that other records refer to](shared-literals.md)
- [A trial restore must not change the live archive](archive-lease.md)
- [Why a redacted body can stay in the leader's Raft log beyond 10 minutes](raft-log-erasure.md)

## Reads and clients

- [The gate for reads](read-gate.md)
- [Indexes for reading](read-indexes.md)
- [Shared scans of queues and listings](shared-index-scans.md)
- [The client API](client-api.md)
- [Safe defaults in the clients](client-defaults.md)
- [Flow control in the SDKs](client-flow-control.md)
- [Python and TypeScript SDKs: native code or bindings](sdk-design.md)
- [One stream for all realms, and labels](one-stream-and-labels.md)
- [Readers wait for bodies, and streams say when they are stale](late-bodies-and-stale-streams.md)
- [What subscribers cost](subscriber-cost.md)
- [Paused subscribers](subscriber-isolation.md)
- [What clients may hold](stalled-clients.md)
- [Loading a state on first use](state-loading.md)
- [States under a memory budget](state-budget.md)
- [What a mirror may refuse, and when its list is complete](refusals-of-a-mirror.md)
- [Secrets in errors](secrets-in-errors.md)
- [The access server](access-server.md)
- [Review of the access server's authentication code](access-review.md)

## Speed and overload

- [The main job at its limits, with 300 organizations](limits-at-300-organizations.md)
- [Where the time went at 300 organizations](where-time-goes.md)
- [The baseline](baseline.md)
- [The speed of the main job](main-job-speed.md)
- [One tick per node](tick.md)
- [When to write to other organizations](flush-tick.md)
- [The publisher as a state machine](publisher.md)
- [A connection as a state machine, and hedging against a frozen node](peer-connection.md)
- [I/O threads for a wide fan-out, and the writes of a leader](io-threads.md)
- [Cache misses in the live path](cache-misses.md)
- [Deferring more of a follower's work](follower-deferral.md)
- [The package's profile-guided build, and huge pages](package-build.md)
- [Huge pages for the heap and the code](huge-pages.md)
- [The consortium on many machines](consortium-scale.md)
- [A burst, a leader's death and slow receivers together](incident.md)
- [The backlog of an outage](backlog.md)
- [Catching up at the capacity of three links](catch-up.md)
- [A revocation that took 64 s under overload](overload-collapse.md)
- [Overload: refusals on arrival, a low priority for the backlog, and a limit per person](overload-control.md)
- [Admission that follows the link](uplink-admission.md)
- [Other signers' latency beside a backlog](revocation-backlog.md)
- [One realm's heavy operation and the other realms' writes](heavy-operations.md)
- [The load generator](load-generator.md)
- [What a benchmark run counts](benchmark-accounting.md)
- [Benchmark runs through 0.3.0](past-runs.md)
- [What the fixes since 6391ee76 cost](cost-of-fixes.md)

## Testing

- [The fault check](fault-check.md)
- [The simulation](simulation.md)
- [Independent checks: reference verifier, mock peers, fuzzing, promise check](independent-checks.md)
- [Review against library and kernel contracts](library-review.md)
- [Loosened checks and unexplained failures](loosened-checks.md)
- [Independent promise check of 0.2](promise-check-0.2.md)
- [Independent promise check of the archive, the disk budget and pacing](promise-check-0.3.md)
- [Independent check of the documented limits](limits-checked.md)
- [Promises that 0.3.0 narrowed](narrowed-promises.md)
- [Checking recoveries that lose history](lost-history-check.md)
- [One harness, and the time of CI](test-harness.md)
