# A recovery lost bodies that only a former station held

**Found by** a model, while it tried to reproduce [a suspected loss](retired-key-keeps-realm-closed.md) in `import_awaited_commits`.

**How it showed.** A realm moved twice, and its third station was restored. The first had no member and still had its copy. It reported and stopped, and the recovering node's mirror was deleted.
The recovery ended after the member's report, and a private message read `gone`.

**Cause.** The first station's log shows no tenure of the third, so its report lists no commits and replicates no bodies. Catch-up copies them, but only into one node's mirror. Nobody asked a reported station again.

Members were asked again, but only for a realm with the mark of awaited commits. A model found two gaps in that by reading. No such mark exists before all nodes are upgraded.
And after a skip, a report that was still running when another one had imported the commits and removed the mark was not repeated.

**Fix.** One rule replaces those requests. Before a recovery replicates a page of one of its realms that lacks a body or is closed, it reverts the report of each organization that may have received
that body, or is a member of the closed realm. The reversal is replicated, so a new leader waits for them too, and 0.2.0 can apply it. A report that is in progress at that moment fails and is repeated.

**Tests.** `recovery_bodies/recovery_omits_former_station_bodies`, and `repeated_reports.rs` in `realmlog-station`.

**Cost.** Further reports. If such an organization stops after its first report, the recovery waits for it or for `--skip-unreachable`. No format or protocol changes.

**Not covered**, by reading. No report is reverted after a skip under 0.2.0, since that would close open realms. Awaited commits that arrive after the recovery has ended get their bodies from the present members only.
