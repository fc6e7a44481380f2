//! What a successor realm's own log says about its copies, and which circles they continue.

use std::time::Instant;

use foldhash::{HashMap, HashSet};
use realmlog_client::{CircleView, CopyStage, EventQuery, Head};
use realmlog_ledger::SearchRange;
use realmlog_protocol::continuation::{MEMBERS_END_NONCE, RECORDS_END_NONCE};
use realmlog_protocol::{CircleId, Identity, Permission, RealmId};

use crate::error::Result;
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;
use crate::scan::find_start;

/// How many predecessors a read follows.
pub(super) const MAX_COPY_DEPTH: usize = 8;
const MAX_PAGE_ENTRIES: usize = 1_024;

impl RealmSource<'_> {
    /// Returns the predecessor whose name this realm claims.
    pub fn find_continued_realm(&self) -> Result<Option<RealmId>> {
        let named = self
            .read_partial_state(|state| Ok(state.get_settings().and_then(|it| it.predecessor)))?;
        let Some(named) = named else { return Ok(None) };
        let genesis = self.read_creation(self.realm.get_root_circle())?.entry.event;
        Ok(genesis.begins_continuation().then_some(named.realm))
    }

    /// Returns the stage at `head` of each circle of `creators` in which its creator has set a mark.
    pub fn read_copy_stages(
        &self,
        creators: &HashMap<CircleId, Identity>,
        head: &Head,
    ) -> Result<HashMap<CircleId, CopyStage>> {
        let circles = HashSet::from_iter(creators.keys().copied());
        let query = EventQuery { action: Some(Permission::MemberSetRole), ..EventQuery::default() };
        let (mut stages, mut after) = (HashMap::default(), None);
        loop {
            let range = SearchRange {
                positions: find_start(after)?..find_start(Some(head.get_cursor()))?,
                is_descending: false,
                max_entries: MAX_PAGE_ENTRIES,
                max_bytes: usize::MAX,
                deadline: Instant::now() + INDEXING_TIMEOUT,
            };
            let page = self.search_range(&range, &circles, &query)?;
            for stored in &page.entries {
                let event = &stored.entry.event;
                after = Some(stored.position);
                let stage = match u64::from_le_bytes(event.nonce) {
                    RECORDS_END_NONCE => CopyStage::Members,
                    MEMBERS_END_NONCE => CopyStage::Complete,
                    _ => continue,
                };
                let signer = self.api.get_author(&event.evidence_id)?.get_identity();
                if creators.get(&event.circle) == Some(&signer) {
                    let known = stages.entry(event.circle).or_insert(stage);
                    *known = stage.max(*known);
                }
            }
            if page.is_complete {
                return Ok(stages);
            }
        }
    }

    /// Gives each of `views` the circles of `person` in this realm's predecessors that have its secret.
    /// It ends at a predecessor that the node lacks.
    pub fn add_original_ids(&self, person: Identity, views: &mut [CircleView]) -> Result<()> {
        let (api, mut next_realm) = (self.api, self.find_continued_realm()?);
        for _ in 0..MAX_COPY_DEPTH {
            let Some(realm) = next_realm.filter(|realm| api.ledgers.has_member(realm, &person))
            else {
                break;
            };
            let Some(ledger) = api.ledgers.select_ledger(&realm) else { break };
            let source = RealmSource { api, ledger, realm };
            let ids: Vec<CircleId> = source.read_partial_state(|state| {
                let circles = state.list_circles().filter(|it| it.1.members.contains_key(&person));
                Ok(circles.map(|(id, _)| *id).collect())
            })?;
            let mut ids_by_secret = HashMap::default();
            for id in ids {
                ids_by_secret.extend(source.get_descriptor(id)?.map(|it| (it.secret.0, id)));
            }
            for view in &mut *views {
                view.original_ids.extend(match view.parent {
                    None => Some(realm.get_root_circle()),
                    Some(_) => view.secret.and_then(|it| ids_by_secret.get(&it.0).copied()),
                });
            }
            next_realm = source.find_continued_realm()?;
        }
        Ok(())
    }
}
