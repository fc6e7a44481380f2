//! Builds the view of a record from the state and from its put.

use realmlog_client::{Author, RecordView};
use realmlog_core::RealmState;
use realmlog_ledger::StoredEntry;
use realmlog_protocol::{
    Actor, AgentId, CircleId, Cursor, Record, RecordKey, StoredPolicy, TaskState,
};

use crate::error::{ApiError, Result};
use crate::reader::RealmSource;

/// Everything that one state holds about a record.
pub(crate) struct RecordState {
    pub hashed_key: RecordKey,
    pub record: Record,
    pub protection: Option<StoredPolicy>,
    pub reservation: Option<StoredPolicy>,
    pub task: Option<TaskState>,
}

impl RecordState {
    pub fn read(state: &RealmState, circle: CircleId, hashed_key: RecordKey) -> Option<Self> {
        Some(Self {
            hashed_key,
            record: state.get_record(circle, hashed_key)?.clone(),
            protection: state.get_protection(circle, hashed_key).cloned(),
            reservation: state.get_reservation(circle, hashed_key).cloned(),
            task: state.get_task(circle, hashed_key),
        })
    }

    /// Returns the position of the record's put.
    pub fn get_position(&self) -> Cursor {
        Cursor::from_record_version(self.record.version)
    }
}

impl RealmSource<'_> {
    /// `entry` is the put that wrote the record's version.
    pub fn build_record_view(
        &self,
        RecordState { hashed_key, record, protection, reservation, task }: RecordState,
        entry: &StoredEntry,
    ) -> Result<RecordView> {
        let body = self.decode_body(entry)?;
        let author = self.api.get_author(&entry.entry.event.evidence_id)?;
        let holder = record.hold.as_ref().map(|hold| self.build_holder(hold.holder, &author));
        Ok(RecordView {
            key: body.key,
            hashed_key,
            version: record.version,
            event_id: Some(entry.event_id),
            holder: holder.transpose()?,
            author: Some(author),
            origin: self.find_citation(&entry.entry.event)?.map(Box::new),
            protection,
            reservation,
            task,
            hold: record.hold.map(|hold| *hold),
            body_status: body.status,
            value: body.content,
            body_digest: record.body,
            salt: entry.body.get_present().map_or([0; 16], |body| body.salt),
        })
    }

    /// Returns one view for each of `records`, in their order. A record can occur twice: a page's
    /// index can have it both under its erased key and under the key of a later put.
    pub fn build_record_views(
        &self,
        records: Vec<RecordState>,
    ) -> Result<Vec<(RecordView, StoredEntry)>> {
        let mut positions = Vec::from_iter(records.iter().map(RecordState::get_position));
        positions.sort_unstable();
        let entries = self.ledger.read_entries(&self.realm, &positions, usize::MAX)?;
        let mut entries = Vec::from_iter(entries.into_iter().map(Some));
        let build_view = |record: RecordState| {
            let index = positions.partition_point(|position| *position < record.get_position());
            let entry = entries.iter_mut().skip(index).find_map(Option::take);
            let entry = entry.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
            Ok((self.build_record_view(record, &entry)?, entry))
        };
        records.into_iter().map(build_view).collect()
    }

    /// The state names the agent that has claimed a task, but not its grant, which has its name.
    fn build_holder(&self, Actor { identity, agent }: Actor, author: &Author) -> Result<Author> {
        let agent = Some(agent).filter(|agent| *agent != AgentId::ZERO);
        match (author.get_identity(), author.agent) == (identity, agent) {
            true => Ok(author.clone()),
            false => Ok(Author { agent, ..self.api.build_person_view(identity)? }),
        }
    }
}
