//! A closed realm takes no commits, so its station keeps later redactions in a list beside the log.
//! Members fetch that list, and judge each item as if it were the next entry.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::{CheckError, Pending, SignaturePolicy, Verifier};
use realmlog_ledger::{ClosedRedactions, Ledger, LedgerError, LogId, RedactionChain};
use realmlog_protocol::{Entry, EvidenceId, OrganizationId, RealmId, decode, encode};
use realmlog_store::disk::WriteClass;
use realmlog_transport::{Link, NodeId, Session};
use tokio::time::Instant;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{
    CommitReference, ERASURE_CHANNEL, ErasureSummary, EvidenceRequest, MAX_REQUEST_ITEMS,
    RedactionPage, RedactionRequest,
};
use crate::workers::run_remote_read;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Follows a page with an invalid redaction, which limits the warnings that a peer can cause.
const INVALID_PAGE_DELAY: Duration = Duration::from_secs(1);
/// Separates two attempts to fetch the lost redactions of one realm.
const REPAIR_INTERVAL: Duration = Duration::from_millis(500);
/// A node without room reads one redaction per event of the realm, and this many more, without a delay.
const SURPLUS_REDACTION_COUNT: u64 = 2_048;
/// Separates its later pages. They can still redact a stored message, but the station can make them endless.
const SURPLUS_PAGE_INTERVAL: Duration = Duration::from_secs(60);
/// What one stored redaction counts for in its station's quotas: the record and its index entries.
pub(crate) const CLOSED_REDACTION_BYTES: u64 = 768;

/// For each stored copy of a realm, how much of one peer's list has been judged, with and without room
/// for all of it.
pub(super) type RedactionCursors = HashMap<(LogId, bool), RedactionCursor>;

#[derive(Default)]
pub(super) struct RedactionCursor {
    next_index: u64,
    paused_until: Option<Instant>,
}

impl Context {
    /// Returns, for each member organization, the lists of the closed realms that this one governs.
    pub(super) fn list_closed_realms(&self) -> HashMap<OrganizationId, Vec<ClosedRedactions>> {
        let mut lists = HashMap::<_, Vec<_>>::default();
        for list in self.ledgers.governed.list_closed_redactions() {
            for member in self.ledgers.governed.list_current_organizations(&list.realm) {
                lists.entry(member).or_default().push(list);
            }
        }
        lists
    }

    pub(super) fn serve_closed_redactions(
        &self,
        caller: &OrganizationId,
        RedactionRequest { realm, first_index }: RedactionRequest,
    ) -> Result<RedactionPage> {
        let entries = match self.find_last_salvaged_commit(&realm, caller) {
            // A rebuilt mirror imports the list only after the realm's last commit.
            Some(number) if self.is_salvaged_commit(&realm, number, caller) => self
                .ledgers
                .mirror
                .read_salvaged_redactions(&realm, first_index, MAX_REQUEST_ITEMS)?,
            _ => self.select_redaction_ledger(caller, realm)?.read_closed_redactions(
                &realm,
                first_index,
                MAX_REQUEST_ITEMS,
            )?,
        };
        let evidence = self.collect_proof_evidence(entries.iter().flat_map(list_evidence_ids), &[]);
        Ok(RedactionPage { entries, evidence })
    }

    /// Returns the ledger whose list of `realm` `caller` may read.
    fn select_redaction_ledger(&self, caller: &OrganizationId, realm: RealmId) -> Result<&Ledger> {
        // A station asks for its own list after it has lost data.
        let is_mirrored =
            *caller == self.organization || self.get_mirrored_station(&realm) == Some(*caller);
        Ok(match is_mirrored {
            true => &self.ledgers.mirror,
            false => [&self.ledgers.governed, &self.ledgers.mirror]
                .into_iter()
                .find(|ledger| ledger.list_current_organizations(&realm).contains(caller))
                .ok_or(FederationError::NotFound)?,
        })
    }

    /// Makes one attempt for each list in `summary` that differs from the mirror's.
    pub(super) async fn fetch_closed_redactions(
        self: &Arc<Self>,
        session: &Session,
        summary: &ErasureSummary,
        cursors: &mut RedactionCursors,
    ) {
        let mirror = &self.ledgers.mirror;
        for list in &summary.closed_realms {
            let is_source = session.is_own_organization()
                || self.get_mirrored_station(&list.realm) == Some(session.peer().organization);
            if !is_source || mirror.get_closed_redactions(&list.realm) == *list {
                continue;
            }
            let Some(log_id) = mirror.get_log_id(&list.realm) else { continue };
            let lacks_room = self.lacks_redaction_room(list.realm);
            let event_count = mirror.get_head(&list.realm).map_or(0, |head| head.event_count);
            let RedactionCursor { next_index, paused_until } =
                cursors.entry((log_id, lacks_room)).or_default();
            if *next_index > list.count {
                // The sibling's mirror has been reset.
                *next_index = 0;
            }
            while *next_index < list.count && paused_until.is_none_or(|it| it <= Instant::now()) {
                match self
                    .fetch_selected_redactions(session, list.realm, *next_index, lacks_room)
                    .await
                {
                    Ok(entry_count) => *next_index += entry_count,
                    Err(error) => {
                        tracing::debug!(realm = %list.realm, %error, "cannot fetch redactions");
                        break;
                    }
                }
                if lacks_room && *next_index >= event_count + SURPLUS_REDACTION_COUNT {
                    *paused_until = Some(Instant::now() + SURPLUS_PAGE_INTERVAL);
                }
            }
            *next_index = list.count.min(*next_index);
        }
    }

    /// Starts one attempt to bring the mirror's list to `expected`, unless one is running.
    pub fn request_lost_redactions(self: &Arc<Self>, realm: RealmId, expected: RedactionChain) {
        if self.erasures.repairing_realms.lock().insert(realm) {
            let context = self.clone();
            self.spawn_task(async move {
                context.fetch_lost_redactions(realm, expected).await;
                tokio::time::sleep(REPAIR_INTERVAL).await;
                context.erasures.repairing_realms.lock().remove(&realm);
            });
        }
    }

    /// Asks siblings and members, but not while the station can announce its own list.
    async fn fetch_lost_redactions(self: &Arc<Self>, realm: RealmId, expected: RedactionChain) {
        if self.get_mirrored_station(&realm).is_none_or(|station| self.is_connected_to(&station)) {
            return;
        }
        let mirror = &self.ledgers.mirror;
        let is_incomplete = || mirror.get_closed_redactions(&realm).count < expected.count;
        if mirror.is_closed(&realm) != Some(true) {
            return;
        }
        for link in [self.list_sibling_links(), self.list_fallback_sources(&realm)].concat() {
            let Some(session) = self.transport.get_session(link) else { continue };
            if session.is_own_organization() {
                let mut next_index = 0;
                while is_incomplete()
                    && next_index < expected.count
                    && let Ok(entry_count) =
                        self.fetch_redaction_page(&session, realm, next_index).await
                {
                    next_index += entry_count;
                }
            } else if is_incomplete()
                && let Err(error) = self.fetch_expected_redactions(&session, realm, expected).await
            {
                tracing::debug!(%realm, ?link, %error, "cannot fetch lost redactions");
            }
        }
    }

    /// Stores the start of a member's list only if it matches `expected`. Any member can sign valid
    /// redactions, which would otherwise stand in for one that it omits.
    async fn fetch_expected_redactions(
        self: &Arc<Self>,
        session: &Session,
        realm: RealmId,
        expected: RedactionChain,
    ) -> Result<()> {
        if expected.hash == RedactionChain::default().hash {
            return Err(FederationError::Unavailable);
        }
        self.check_redaction_admission(realm)?;
        let mut entries = Vec::new();
        while (entries.len() as u64) < expected.count {
            entries.extend(self.download_redactions(session, realm, entries.len() as u64).await?);
        }
        entries.truncate(expected.count as usize);
        let events = entries.iter().map(|entry| &*entry.event);
        if events.fold(RedactionChain::default(), RedactionChain::append_redaction) != expected {
            let cause = "its redactions are not those that this node has served";
            return Err(FederationError::InvalidResponse(cause.to_owned()));
        }
        for page in entries.chunks(MAX_REQUEST_ITEMS) {
            self.check_redaction_admission(realm)?;
            let (context, page) = (self.clone(), page.to_vec());
            self.workers.run_job(true, move || context.store_redactions(&realm, page)).await?;
        }
        Ok(())
    }

    /// Fails unless the mirror policy and the disk budget admit more redactions of `realm`.
    fn check_redaction_admission(&self, realm: RealmId) -> Result<()> {
        let is_refused = self.is_refused_by_policy(&realm)
            || self.is_share_exhausted(&realm)
            || !self.ledgers.mirror.get_disk_budget().has_room(WriteClass::Replication, 0);
        if is_refused { Err(FederationError::RealmStopped(realm)) } else { Ok(()) }
    }

    /// Returns whether a quota or the disk budget refuses more redactions of `realm`, and no denial does.
    fn lacks_redaction_room(&self, realm: RealmId) -> bool {
        let is_paused_for_quota =
            || self.ledgers.mirror.get_head(&realm).is_some_and(|it| self.is_paused_for_quota(&it));
        self.check_redaction_admission(realm).is_err()
            && (!self.is_refused_by_policy(&realm) || is_paused_for_quota())
    }

    /// Stores the valid redactions of one page, and returns its length, which is not zero.
    pub async fn fetch_redaction_page(
        self: &Arc<Self>,
        session: &Session,
        realm: RealmId,
        first_index: u64,
    ) -> Result<u64> {
        self.fetch_selected_redactions(session, realm, first_index, false).await
    }

    /// Like [`Self::fetch_redaction_page`]. If the node `lacks_room`, it stores only the redactions of
    /// messages in its files, whose number bounds them.
    async fn fetch_selected_redactions(
        self: &Arc<Self>,
        session: &Session,
        realm: RealmId,
        first_index: u64,
        lacks_room: bool,
    ) -> Result<u64> {
        let is_closed = self.ledgers.mirror.is_closed(&realm);
        if is_closed != Some(true) {
            return Err(FederationError::Unavailable);
        }
        if !lacks_room {
            self.check_redaction_admission(realm)?;
        }
        let mut entries = self.download_redactions(session, realm, first_index).await?;
        let (context, entry_count) = (self.clone(), entries.len() as u64);
        let store = move || {
            if lacks_room {
                entries = context.ledgers.mirror.select_local_redactions(&realm, entries)?;
            }
            context.store_redactions(&realm, entries)
        };
        if self.workers.run_job(true, store).await? < entry_count {
            tokio::time::sleep(INVALID_PAGE_DELAY).await;
        }
        Ok(entry_count)
    }

    /// Returns the valid redactions of one page of the list that a member's `node` keeps of a
    /// governed realm. A node that has no more returns none.
    pub async fn request_member_redactions(
        self: &Arc<Self>,
        node: NodeId,
        realm: RealmId,
        first_index: u64,
    ) -> Result<Vec<Entry>> {
        let session = self.get_call_session(Link::Bulk(node), REQUEST_TIMEOUT).await?;
        let entries = match self.download_redactions(&session, realm, first_index).await {
            Err(FederationError::NotFound) if !session.is_closed() => return Ok(Vec::new()),
            entries => entries?,
        };
        let context = self.clone();
        let select_valid =
            move || context.select_valid_redactions(&context.ledgers.governed, &realm, entries);
        run_remote_read(select_valid).await.ok_or(FederationError::ShuttingDown)?
    }

    /// Returns a page that is not empty, once its evidence is resolved.
    pub(super) async fn download_redactions(
        self: &Arc<Self>,
        session: &Session,
        realm: RealmId,
        first_index: u64,
    ) -> Result<Vec<Entry>> {
        let request = encode(&RedactionRequest { realm, first_index });
        let page: Option<RedactionPage> = decode(
            &session.call_with_idle_timeout(ERASURE_CHANNEL, &request, REQUEST_TIMEOUT).await?,
        )?;
        let RedactionPage { entries, evidence } =
            page.filter(|page| !page.entries.is_empty()).ok_or(FederationError::NotFound)?;
        let named_by = Some(CommitReference { realm, number: 0 });
        let ids = entries.iter().flat_map(list_evidence_ids);
        let requests = ids.map(|id| EvidenceRequest::new(id, named_by)).collect();
        self.resolve_evidence(requests, &evidence, &[session.link()], None).await?;
        Ok(entries)
    }

    /// Returns the number of valid `entries`.
    fn store_redactions(&self, realm: &RealmId, entries: Vec<Entry>) -> Result<u64> {
        let entries = self.select_valid_redactions(&self.ledgers.mirror, realm, entries)?;
        let mut batch = self.ledgers.mirror.begin_batch();
        entries.iter().try_for_each(|entry| batch.store_closed_redaction(entry))?;
        batch.finish()?;
        self.record_realm_growth(realm, entries.len() as u64 * CLOSED_REDACTION_BYTES);
        // A list has no end, and tens of megabytes of it can arrive between two periodic checks.
        self.enforce_byte_quota();
        Ok(entries.len() as u64)
    }

    /// Judges each of `entries` by the state of `realm` in `ledger`.
    fn select_valid_redactions(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        entries: Vec<Entry>,
    ) -> Result<Vec<Entry>> {
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let (mut valid_entries, mut last_rejection) = (Vec::new(), None);
        for result in verifier.verify_entries(entries) {
            let verdict = match result {
                Ok(entry) => ledger
                    .read_state_with_history(realm, |state, history| {
                        state.check_closed_redaction(&entry, history)
                    })?
                    .map(|()| entry),
                Err(unverified) => Err(unverified.error),
            };
            match verdict {
                Ok(entry) => valid_entries.push(entry.get_entry().clone()),
                Err(CheckError::Invalid(rejection)) => last_rejection = Some(rejection),
                Err(CheckError::Pending(pending)) => {
                    if let Pending::MissingEvidence(id) = &pending {
                        self.load_local_evidence(id)?;
                    }
                    return Err(LedgerError::from(pending).into());
                }
            }
        }
        if let Some(rejection) = last_rejection {
            tracing::warn!(%realm, %rejection, "ignoring an invalid redaction of a closed realm");
        }
        Ok(valid_entries)
    }
}

pub(super) fn list_evidence_ids(entry: &Entry) -> impl Iterator<Item = EvidenceId> + use<> {
    let checkpoint = &entry.admission.checkpoint;
    let ids = [entry.event.evidence_id, checkpoint.station_certificate, checkpoint.revocation_hash];
    ids.into_iter().filter(|id| *id != EvidenceId::ZERO)
}
