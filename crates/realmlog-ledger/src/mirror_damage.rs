//! The damage that a running mirror has found. It fails only the reads that meet it.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use realmlog_protocol::{Commit, Cursor, EvidenceId, RealmId};
use realmlog_store::StoreError;

use crate::body_repair::MAX_DAMAGED_BODIES;
use crate::content::Content;
use crate::error::Result;
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::RealmHead;
use crate::salvage::{LogItem, LogScan};
use crate::side_record::SideRecord;

/// What a mirror has found since it was opened, and has not repaired.
#[derive(Clone, Debug, Default)]
pub struct MirrorDamage {
    /// The damaged bodies, each with whether its realm's station lacks it too.
    pub bodies: BTreeMap<(RealmId, Cursor), bool>,
    /// The first other damage, which only a rebuild repairs.
    pub first_error: Option<String>,
}

impl Content {
    fn list_heads_by_start(&self) -> HashMap<u64, RealmHead> {
        let views = self.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        views.map(|view| (view.start_location, view.head)).collect()
    }

    pub fn record_damage(&self, error: &dyn std::error::Error) {
        self.damage.lock().first_error.get_or_insert_with(|| {
            tracing::error!(%error, "the mirror is damaged");
            error.to_string()
        });
    }

    /// Turns a mirror's damage in `result` into `None`, so that maintenance goes on with other items.
    pub fn skip_damage<T>(&self, result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
        match result {
            Err(error @ StoreError::Corrupt { .. }) if self.kind == LedgerKind::Mirror => {
                self.record_damage(&error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub fn record_damaged_body(&self, realm: RealmId, position: Cursor, error: &StoreError) {
        let mut damage = self.damage.lock();
        if damage.bodies.len() == MAX_DAMAGED_BODIES {
            drop(damage);
            return self.record_damage(error);
        }
        damage.bodies.entry((realm, position)).or_insert_with(|| {
            tracing::error!(%realm, %position, %error, "a body in the mirror is damaged");
            false
        });
    }
}

impl Ledger {
    /// Returns what this mirror has found and not repaired.
    pub fn get_mirror_damage(&self) -> MirrorDamage {
        self.shared.lock_content().damage.lock().clone()
    }

    /// Makes the damaged body at `position` read as gone until it is repaired.
    pub fn mark_damaged_body_gone(&self, realm: &RealmId, position: Cursor) {
        let content = self.shared.lock_content();
        content.damage.lock().bodies.entry((*realm, position)).and_modify(|gone| *gone = true);
    }

    /// Lists the realms that a rebuild could not complete from the local files, each with the first
    /// commit that another node must supply. Blocks while it reads every record.
    pub fn list_realms_with_gaps(&self) -> Result<Vec<(RealmId, u64)>> {
        let content = self.shared.lock_content();
        let heads = content.list_heads_by_start().into_iter();
        let mut realms: HashMap<_, _> = heads.map(|(start, head)| (start, (head, 0))).collect();
        let mut evidence_ids = HashSet::from_iter([EvidenceId::ZERO]);
        let mut scan = LogScan::new(&content.store);
        while let Some(item) = scan.read_item()? {
            match item {
                LogItem::Side(_, SideRecord::Evidence { id, object })
                    if object.list_dependencies().all(|id| evidence_ids.contains(&id)) =>
                {
                    evidence_ids.insert(id);
                }
                LogItem::Side(_, SideRecord::Revocations { segment, .. })
                    if evidence_ids.contains(&segment.previous) =>
                {
                    evidence_ids.extend(segment.list_objects().map(|(id, _)| id));
                }
                LogItem::Commit(header, record) => {
                    if let Some((head, next_number)) = realms.get_mut(&header.realm_start)
                        && header.commit_number == *next_number
                        && let Some(commit) = scan.read_commit(head.realm, record)?
                        && commit.list_evidence_ids().iter().all(|id| evidence_ids.contains(id))
                    {
                        *next_number += 1;
                    }
                }
                _ => {}
            }
        }
        let abandoned_realms = self.list_abandoned_realms();
        let gaps = realms.into_values().filter(|(head, next_number)| {
            *next_number <= head.number && !abandoned_realms.contains(&head.realm)
        });
        Ok(gaps.map(|(head, next_number)| (head.realm, next_number)).collect())
    }

    /// Restores the damaged literals to which intact records refer, with the values of `supplied_commits`
    /// among the candidates. Returns the unreadable commits, whose copies can restore more. Blocks
    /// while it reads every record.
    pub fn restore_literals(&self, supplied_commits: Vec<Commit>) -> Result<Vec<(RealmId, u64)>> {
        let content = self.shared.lock_content();
        let heads = content.list_heads_by_start();
        let mut scan = LogScan::new(&content.store).with_supplied_commits(supplied_commits);
        while let Some(item) = scan.read_item()? {
            if let LogItem::Commit(header, record) = item
                && let Some(head) = heads.get(&header.realm_start)
            {
                scan.read_commit(head.realm, record)?;
            }
        }
        let commits = heads.iter().flat_map(|(start, head)| {
            let numbers = scan.list_unreadable_numbers(*start, head.number + 1);
            numbers.into_iter().map(|number| (head.realm, number))
        });
        Ok(commits.collect())
    }

    /// Fails this mirror because of [`MirrorDamage::first_error`], so that its owner calls
    /// [`Self::set_aside`].
    pub fn request_rebuild(&self) {
        let content = self.shared.lock_content();
        let Some(reason) = content.damage.lock().first_error.clone() else { return };
        let error = StoreError::Interrupted { reason, is_corruption: true };
        self.shared.report_failure(&content, &error.into());
    }
}
