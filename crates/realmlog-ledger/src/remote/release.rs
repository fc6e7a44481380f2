//! Releases the oldest span of a ledger's files under disk pressure.
//!
//! It keeps whatever applying a later commit can read, so that no commit waits for remote history.

use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use realmlog_protocol::{Action, RealmId};
use realmlog_store::disk::BudgetLevel;
use realmlog_store::{KeptItems, Record, Result, Span, StoreReader, filter_local};

use super::ReleasePolicy;
use crate::commit_record::{Chunk, ChunkHeader, ChunkParts, decode_chunk, decode_chunk_parts};
use crate::content::{Content, LedgerState, read_snapshot};
use crate::keys::LEDGER_STATE_KEY;
use crate::ledger::{LedgerKind, Shared};
use crate::realm::{RealmView, RecentCommit};
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// The commit that stopped the last release. It saves scanning the span again in vain.
#[derive(Default)]
pub(crate) struct ReleaseProgress {
    blocking_commit: Option<ChunkHeader>,
}

struct RealmPlan {
    view: RealmView,
    policy: ReleasePolicy,
    /// The length of the remote prefix in the last checkpoint.
    saved_commit_count: u64,
    /// The number and the summary of the realm's last commit in the span so far.
    last_commit: Option<(u64, RecentCommit)>,
}

/// Decides what stays of one span.
struct SpanPlan<'a> {
    content: &'a Content,
    reader: StoreReader<'a>,
    /// By the location of commit 0. The records of other realms belong to dropped ones.
    realms: HashMap<u64, RealmPlan>,
    min_local_history_ms: u64,
    /// Whether the span was sealed more than `min_local_history_ms` ago.
    is_span_old: bool,
    kept: KeptItems,
}

impl Shared {
    /// Seals the open span once it is full, and releases one span if the budget calls for that.
    /// Returns whether it did the latter.
    pub(crate) fn release_history(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
    ) -> Result<bool> {
        let now = convert_to_milliseconds(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        content.remote.evict_answers();
        if !content.store.is_disk_full() {
            content.store.seal_span(now, self.options.span_bytes)?;
        }
        let min_level = match self.kind {
            LedgerKind::Governed => BudgetLevel::Release,
            LedgerKind::Mirror => BudgetLevel::Short,
        };
        if self.disk.get_budget().get_level() < min_level || content.remote.source.get().is_none() {
            return Ok(false);
        }
        let spans = content.store.list_spans();
        let Some(span) = spans.iter().find(|span| !span.is_compacted()) else { return Ok(false) };
        let min_local_history_ms = convert_to_milliseconds(self.options.min_local_history);
        let mut plan = SpanPlan {
            content,
            reader: content.store.create_reader(),
            realms: content.plan_realms()?,
            min_local_history_ms,
            is_span_old: span.get_seal_time().saturating_add(min_local_history_ms) <= now,
            kept: KeptItems::default(),
        };
        // Until a drop is in a checkpoint, a restart can bring the realm back.
        if content.is_erasure_awaiting_checkpoint()
            || progress.blocking_commit.is_some_and(|header| plan.is_blocked_by(&header))
        {
            return Ok(false);
        }
        progress.blocking_commit = plan.scan_span(span)?;
        if progress.blocking_commit.is_some() {
            return Ok(false);
        }
        if self.kind == LedgerKind::Mirror {
            plan.save_remote_prefixes()?;
        }
        content.store.compact_span(span, plan.kept)?;
        while content.store.merge_compacted_spans(self.options.segment_bytes)? {}
        content.store.purge_index_runs().map(|()| true)
    }
}

fn convert_to_milliseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

impl Content {
    fn plan_realms(&self) -> Result<HashMap<u64, RealmPlan>> {
        let saved: LedgerState = read_snapshot(&self.store, &LEDGER_STATE_KEY)?.unwrap_or_default();
        let views = self.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        let plan_realm = |view: RealmView| {
            let source = self.remote.source.get();
            let policy =
                source.map_or(ReleasePolicy::Keep, |source| source.get_policy(&view.head.realm));
            let saved_commit_count = saved.get_remote_prefix(&view).map_or(0, |p| p.commit_count);
            (view.start_location, RealmPlan { view, policy, saved_commit_count, last_commit: None })
        };
        Ok(views.map(plan_realm).collect())
    }
}

impl SpanPlan<'_> {
    /// Returns whether the commit of `header` must stay for now, and with it the whole span.
    fn is_blocked_by(&self, header: &ChunkHeader) -> bool {
        let Some(realm) = self.realms.get(&header.realm_start) else { return false };
        let age_ms = realm.view.head.timestamp.saturating_sub(header.summary.timestamp);
        let is_releasable = match self.content.kind {
            LedgerKind::Governed => header.commit_number < realm.saved_commit_count,
            LedgerKind::Mirror => self.is_span_old || age_ms >= self.min_local_history_ms,
        };
        realm.policy != ReleasePolicy::Keep && !is_releasable
    }

    /// Fills `kept`, or returns the first commit that blocks the release.
    fn scan_span(&mut self, span: &Span) -> Result<Option<ChunkHeader>> {
        let starts = self.realms.iter().map(|(start, realm)| (realm.view.head.realm, *start));
        let starts: HashMap<_, _> = starts.collect();
        let (mut locations, mut commit_records) = (span.get_record_locations(), Vec::new());
        while let Some(record) = self.reader.read_next_record(&mut locations)? {
            let Some(header) = ChunkHeader::parse(&record.payload) else {
                self.plan_side_record(&record, &starts)?;
                continue;
            };
            if self.is_blocked_by(&header) {
                return Ok(Some(header));
            }
            commit_records.push(record);
            if !header.has_continuation {
                self.plan_commit(&header, &commit_records)?;
                commit_records.clear();
            }
        }
        Ok(None)
    }

    fn plan_commit(&mut self, header: &ChunkHeader, records: &[Record]) -> Result<()> {
        let Some(realm) = self.realms.get_mut(&header.realm_start) else { return Ok(()) };
        let (id, number) = (realm.view.head.realm, header.commit_number);
        if realm.policy == ReleasePolicy::Keep {
            return self.keep_commit(id, records);
        }
        let location = records[0].location;
        realm.last_commit = Some((number, RecentCommit { summary: header.summary, location }));
        // A mirror proves its head with that commit's certificate.
        if self.content.kind == LedgerKind::Mirror && number == realm.view.head.number {
            return self.keep_commit(id, records);
        }
        let mut redacting_records = Vec::new();
        for record in records {
            let actions = self.peek_actions(id, record)?;
            if actions.iter().any(is_circle_creation) {
                return self.keep_commit(id, records);
            }
            if actions.iter().any(|action| matches!(action, Action::MessageRedact(_))) {
                redacting_records.push(record);
            }
        }
        redacting_records.into_iter().try_for_each(|record| self.keep_redactions(id, record))
    }

    /// Reads no dictionary value, so only the kinds of the actions are valid.
    fn peek_actions(&mut self, realm: RealmId, record: &Record) -> Result<Vec<Action>> {
        let chunk = self.reader.decode_unverified(record, |input, dictionary| {
            decode_chunk_parts(realm, record.location, ChunkParts::Events(0), input, dictionary)
        });
        let chunk = chunk.map_or_else(|| self.decode_chunk(realm, record), Ok)?;
        Ok(chunk.entries.into_iter().map(|stored| stored.entry.event.content.action).collect())
    }

    fn decode_chunk(&mut self, realm: RealmId, record: &Record) -> Result<Chunk> {
        self.reader.take_references();
        self.reader.decode_record(record, |input, dictionary| {
            decode_chunk(realm, record.location, input, dictionary)
        })
    }

    fn keep_commit(&mut self, realm: RealmId, records: &[Record]) -> Result<()> {
        for record in records {
            let entries = self.decode_chunk(realm, record)?.entries;
            self.kept.keep_record(record);
            entries.iter().flat_map(|entry| &entry.body).for_each(|body| self.kept.keep_body(body));
            self.reader.take_references().into_iter().for_each(|at| self.kept.keep_literal(at));
        }
        Ok(())
    }

    /// A redaction also covers later edits, and hides what a remote source has not erased yet.
    fn keep_redactions(&mut self, realm: RealmId, record: &Record) -> Result<()> {
        let Chunk { header, entries, .. } = self.decode_chunk(realm, record)?;
        let messages = entries.iter().filter_map(|stored| match &stored.entry.event.action {
            Action::MessageRedact(message) => {
                Some((message.post, message.compute_message_id(realm, stored.entry.event.circle)))
            }
            _ => None,
        });
        let substitute = SideRecord::Redactions {
            realm_start: header.realm_start,
            messages: messages.collect(),
        };
        self.kept.substitute_record(record, &realmlog_protocol::encode(&substitute));
        Ok(())
    }

    fn plan_side_record(&mut self, record: &Record, starts: &HashMap<RealmId, u64>) -> Result<()> {
        let find_realm = |id: &RealmId| {
            starts
                .get(id)
                .filter(|start| **start <= record.location)
                .map(|start| &self.realms[start])
        };
        let is_kept = match SideRecord::decode(&mut self.reader, record)? {
            // Only the replay of a mirror's tail reads these.
            Some(
                SideRecord::Metadata { .. }
                | SideRecord::DropRealm { .. }
                | SideRecord::GoneBodies { .. },
            ) => false,
            Some(SideRecord::CommitHashes { realm, .. }) => find_realm(&realm).is_some(),
            Some(SideRecord::Redactions { realm_start, .. }) => {
                self.realms.contains_key(&realm_start)
            }
            Some(SideRecord::LateCertificate { realm, number, .. }) => find_realm(&realm)
                .is_some_and(|realm| {
                    realm.policy == ReleasePolicy::Keep || number == realm.view.head.number
                }),
            Some(SideRecord::LateBody { realm, position, body }) => {
                let is_kept = match find_realm(&realm) {
                    Some(realm) if realm.policy == ReleasePolicy::Keep => true,
                    Some(realm) => {
                        let entry =
                            RealmReader::new(self.content, &realm.view).peek_entry(position, false);
                        let entry = filter_local(entry)?.flatten();
                        entry.is_some_and(|entry| {
                            is_circle_creation(&entry.stored.entry.event.action)
                        })
                    }
                    None => false,
                };
                if is_kept {
                    self.kept.keep_body(&body);
                }
                is_kept
            }
            _ => true,
        };
        if is_kept {
            self.kept.keep_record(record);
        }
        Ok(())
    }

    /// Extends a mirror's remote prefixes over the span, and makes that durable.
    fn save_remote_prefixes(&self) -> Result<()> {
        for plan in self.realms.values() {
            if let Some((number, last)) = plan.last_commit
                && let Some(realm) = self.content.get_realm(&plan.view.head.realm)
                && let mut realm = realm.write()
                && !realm.is_dropped
                && realm.summary.view.start_location == plan.view.start_location
                && realm.summary.view.remote_commit_count <= number
            {
                self.content.set_remote_prefix(&mut realm, Some((number + 1, last)));
            }
        }
        self.content.write_checkpoint(self.content.plan_checkpoint(None))
    }
}

/// Every write of a record needs the secret in the body of such an event.
fn is_circle_creation(action: &Action) -> bool {
    matches!(action, Action::RealmCreate(_) | Action::CircleCreate)
}
