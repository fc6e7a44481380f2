//! The refusals that depend on the leader's directory, settings or clocks, which replicas do not share.

use foldhash::HashMap;
use realmlog_core::VerifiedEntry;
use realmlog_engine::sequencer::{Job, Lookup, ReadyJobs, Sender};
use realmlog_ledger::Ledger;
use realmlog_protocol::{
    Action, Cursor, ErrorCode, EvidenceId, KeyStanding, OrganizationId, RealmId, Rejection,
    Timestamp, reject, require,
};

use crate::machine::{has_succession_after, read_scheduled_generation};
use crate::node::Node;

/// Exceeds the time between the leader's checks and the dating of their proposal.
const KEY_EXPIRY_MARGIN_MS: u64 = 60_000;

/// Refuses the entries that a retired key or a conflicting lineage has admitted.
pub(super) fn refuse_noncurrent_keys(node: &Node, jobs: &mut ReadyJobs) {
    let mut last_judgment = (EvidenceId::ZERO, KeyStanding::Current);
    let is_refused = |job: &mut Job<VerifiedEntry>| {
        let checkpoint = job.item.get_checkpoint();
        let certificate_id = checkpoint.get_checkpoint().station_certificate;
        if certificate_id != last_judgment.0 {
            last_judgment = (certificate_id, node.judge_key(checkpoint.get_station()));
        }
        last_judgment.1 != KeyStanding::Current
    };
    let refuse_entry = |entry: VerifiedEntry| {
        let station = entry.get_checkpoint().get_station();
        let (key_epoch, standing) = (station.key_epoch, node.judge_key(station));
        let code = match standing {
            KeyStanding::Conflicting => ErrorCode::CheckpointConflict,
            _ => ErrorCode::RetiredKeyEpoch,
        };
        let message = format!("the admission's key {key_epoch} is {standing}");
        Lookup::from_entry(&entry, Rejection::new(code, message))
    };
    let refused_jobs = jobs.entries.extract_if(.., is_refused);
    jobs.lookups.extend(refused_jobs.map(|job| job.map_item(refuse_entry)));
}

/// Refuses the entries of a withdrawn organization, which any remaining member can submit.
pub(super) fn refuse_withdrawn_signers(node: &Node, jobs: &mut ReadyJobs) {
    let directory = node.transport.directory();
    let is_refused = |job: &mut Job<VerifiedEntry>| {
        directory.is_peer_withdrawn(&job.item.get_bundle().get_organization())
    };
    let refuse_entry = |entry: VerifiedEntry| {
        let organization = entry.get_bundle().get_organization();
        let rejection =
            reject!(Forbidden, "organization {organization} is not a member of the consortium");
        Lookup::from_entry(&entry, rejection)
    };
    let refused_jobs = jobs.entries.extract_if(.., is_refused);
    jobs.lookups.extend(refused_jobs.map(|job| job.map_item(refuse_entry)));
}

/// Refuses an entry for which an organization must decode the realm's succession, and cannot. Its client
/// would take a version of the lost history for one of the present, and it could not take the realm over.
pub(super) fn check_succession_support(
    node: &Node,
    entry: &VerifiedEntry,
) -> Result<(), Rejection> {
    let (event, signer) = (entry.get_event(), entry.get_bundle().get_organization());
    let (organization, commit_number) = match (&event.action, event.action.get_expected_version()) {
        (_, Some(version)) => (signer, Cursor::from_record_version(version).commit_number),
        (Action::RealmTransfer(transfer), _) => (transfer.station, u64::MAX),
        _ => return Ok(()),
    };
    let (realm, governed) = (&event.realm, &node.ledgers.governed);
    let is_outdated = organization != node.organization
        && !node.has_peer_succession_support(&organization)
        && (read_scheduled_generation(governed, realm).or(governed.get_generation(realm)))
            .is_some_and(|generation| commit_number >= generation.first_commit);
    // An outsider must learn nothing of the realm from the refusal.
    require!(
        !is_outdated || !governed.has_member(realm, &entry.get_bundle().get_identity()),
        UpgradeRequired,
        "realm {realm} has been recovered, and organization {organization} has not announced that all its nodes can follow it"
    );
    Ok(())
}

/// Returns whether a succession and two new tenures of `realm` follow commit `basis_number`.
/// That then holds at every later station too.
///
/// A client learns of a generation from a new station certificate. It gets none if the realm has been
/// recovered at another station and has returned, so it must read the head again.
pub(super) fn is_basis_superseded(ledger: &Ledger, realm: &RealmId, basis_number: u64) -> bool {
    has_succession_after(ledger, realm, basis_number)
        && (ledger.list_tenures(realm).and_then(|tenures| tenures.into_iter().nth_back(1)))
            .is_some_and(|(first_commit, _)| basis_number < first_commit)
}

/// Refuses an entry with a [superseded basis](is_basis_superseded).
pub(super) fn check_basis_tenure(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let (event, governed) = (entry.get_event(), &node.ledgers.governed);
    let (realm, basis_number) = (&event.realm, event.basis.commit_number);
    // An outsider must learn nothing of the realm from the refusal.
    require!(
        !is_basis_superseded(governed, realm, basis_number)
            || !governed.has_member(realm, &entry.get_bundle().get_identity()),
        StaleBasis,
        "realm {realm} has been recovered and transferred twice since basis {basis_number}"
    );
    Ok(())
}

/// Refuses a hold that would have ended when it commits, only because station time is ahead of the
/// clocks. A client may have measured the hold from its own clock.
pub(super) fn check_hold(node: &Node, action: &Action) -> Result<(), Rejection> {
    if let Some(hold_until) = &action.get_hold_end()
        && let Some(skipped_times) = node.find_skipped_times()
    {
        require!(
            !skipped_times.contains(hold_until),
            InvalidRequest,
            "hold_until {hold_until} is before station time {}, which is ahead of the station's clocks",
            skipped_times.end
        );
    }
    // A hold that is counted from such clocks would last as long as their jump.
    if let Some(hold_until) = action.get_hold_end()
        && let Some(ignored_time) = node.consensus.find_first_ignored_time()
    {
        require!(
            hold_until < ignored_time,
            InvalidRequest,
            "hold_until {hold_until} is over 24 hours after station time, which ignores a jump of the \
             station's clocks; its operator must correct them or restart each node"
        );
    }
    Ok(())
}

/// Postpones the first use of an idempotency key while station time ignores a jump of the clocks. The key
/// would be dated before the jump, and would expire as soon as a restart accepts the jump.
pub(super) fn check_key_dating(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let event = entry.get_event();
    if let Some(idempotency) = event.transaction.as_ref().and_then(|link| link.idempotency)
        && node.consensus.find_first_ignored_time().is_some()
    {
        let actor = entry.get_bundle().get_actor();
        // A key that expires before the proposal is applied would be used anew.
        let bounds = node.consensus.compute_clock_bounds();
        let time = bounds.map_or(Timestamp::MAX, |it| it.start() + KEY_EXPIRY_MARGIN_MS);
        let is_used = node.ledgers.governed.read_state(&event.realm, |state| {
            state.find_idempotency_record(&actor, &idempotency.key, time).is_some()
        });
        require!(
            is_used == Some(true),
            StationUnavailable,
            "the station takes no new idempotency key while station time ignores a jump of its clocks; \
             its operator must correct them or restart each node"
        );
    }
    Ok(())
}

/// Refuses the new realms of other organizations beyond the operator's quota. Cycles that overlap
/// can exceed it by their own events.
pub(super) fn enforce_realm_quota(node: &Node, jobs: &mut ReadyJobs) {
    let is_listed = |id: &OrganizationId| node.transport.directory().get_organization(id).is_some();
    // Anyone can invent a creator, so all those outside the directory count against each sender.
    let find_payer = |job: &Job<VerifiedEntry>| {
        let creator = job.item.get_bundle().get_organization();
        match job.slot.get_sender() {
            Sender::Peer(sender) if !is_listed(&creator) => (sender, true),
            _ => (creator, false),
        }
    };
    let read_count = |&(payer, includes_unlisted): &(OrganizationId, bool)| -> u64 {
        let counts = &node.read_state().created_realm_counts;
        let is_counted =
            |id: &OrganizationId| *id == payer || (includes_unlisted && !is_listed(id));
        counts.iter().filter(|(id, _)| is_counted(id)).map(|(_, count)| count).sum()
    };
    let mut counts = HashMap::default();
    let exceeds_quota = |job: &mut Job<VerifiedEntry>| {
        if !matches!(job.item.get_event().action, Action::RealmCreate(_)) {
            return false;
        }
        let account @ (payer, _) = find_payer(job);
        let count = counts.entry(account).or_insert_with_key(read_count);
        *count += 1;
        *count > node.config.get_hosted_realm_limit(&payer)
    };
    let refuse_job = |job: Job<VerifiedEntry>| {
        let (payer, _) = find_payer(&job);
        let max_count = node.config.get_hosted_realm_limit(&payer);
        let rejection = reject!(
            Forbidden,
            "this station hosts at most {max_count} realms created by organization {payer}"
        );
        job.map_item(|entry| Lookup::from_entry(&entry, rejection))
    };
    let refused_jobs = jobs.entries.extract_if(.., exceeds_quota);
    jobs.lookups.extend(refused_jobs.map(refuse_job));
}
