//! Finds the realms and the metadata that a damaged mirror held, from whatever is readable.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{CommitCertificate, CommitHeader, Hash, OrganizationId, RealmId};
use realmlog_store::{RECORD_HEADER_BYTES, Result, Store};

use super::scan::{LogItem, LogScan, filter_readable};
use crate::commit_record::{ChunkHeader, parse_predecessor};
use crate::content::LedgerState;
use crate::keys::{LEDGER_STATE_KEY, REALM_SUMMARY_NAMESPACE};
use crate::realm::{RealmView, SavedSummary};
use crate::remote::ABANDONED_METADATA_NAME;
use crate::side_record::SideRecord;

const MAX_CHUNK_HEADER_BYTES: usize = 128;
/// The commits of a realm without an id whose first signature is checked under each candidate id.
const MAX_IDENTIFICATION_ATTEMPTS: u64 = 16;

/// A realm in a damaged mirror.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvagedRealm {
    /// `None` if its commit 0 and its summary are unreadable, and no id in the manifest matches it.
    pub realm: Option<RealmId>,
    /// The station of its last known head.
    pub station: Option<OrganizationId>,
    /// The number of commits that the damaged mirror held.
    pub commit_count: u64,
    /// The last readable commit with a certificate among those that have not been imported.
    pub certified_header: Option<(CommitHeader, CommitCertificate)>,
    pub(super) first_commit: Option<FirstCommit>,
    /// The commits whose copies can restore damaged literals of any realm.
    pub(super) unreadable_numbers: Vec<u64>,
}

/// The first readable commit of a realm, which identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct FirstCommit {
    pub number: u64,
    pub state_digest: Hash,
    pub predecessor: Option<Hash>,
}

/// By the location of commit 0.
pub(super) type SalvagedRealms = BTreeMap<u64, SalvagedRealm>;

pub(super) struct Inventory {
    pub realms: SalvagedRealms,
    /// The values that the ledger's callers have set.
    pub metadata: BTreeMap<String, BTreeMap<RealmId, Bytes>>,
}

impl Inventory {
    /// `views` are those that the mirror had in memory when it was set aside, if any.
    pub fn take(store: &Store, views: Vec<RealmView>) -> Result<Self> {
        let mut realms = SalvagedRealms::new();
        let saved_ids = store.list_snapshot_ids(REALM_SUMMARY_NAMESPACE);
        let mut saved_views = Vec::new();
        for id in &saved_ids {
            let key = (REALM_SUMMARY_NAMESPACE, *id);
            let value = filter_readable(store.decode_snapshot_value::<SavedSummary>(&key))?;
            saved_views.extend(value.flatten().map(|saved| saved.summary.view));
        }
        let has_all_summaries = saved_views.len() == saved_ids.len();
        for RealmView { head, start_location, .. } in saved_views.into_iter().chain(views) {
            let realm = realms.entry(start_location).or_default();
            (realm.realm, realm.station) = (Some(head.realm), Some(head.station));
            realm.commit_count = head.number + 1;
        }

        let known_ids = HashSet::from_iter(realms.values().filter_map(|realm| realm.realm));
        let mut candidate_ids = Vec::from_iter(saved_ids.iter().map(|id| RealmId(Hash(*id))));
        candidate_ids.retain(|id| !known_ids.contains(id));

        let checkpoint_end = store.get_checkpoint_ends().get_record_end();
        let saved_state =
            filter_readable(store.decode_snapshot_value(&LEDGER_STATE_KEY))?.flatten();
        let first_metadata_location = if saved_state.is_some() { checkpoint_end } else { 0 };
        let mut state: LedgerState = saved_state.unwrap_or_default();
        // The copies of a realm that start before this location have been dropped.
        let mut min_starts = HashMap::<RealmId, u64>::default();
        let mut scan = LogScan::new(store);
        while let Some(item) = scan.read_item()? {
            match item {
                LogItem::Commit(header, record) => {
                    let realm = realms.entry(header.realm_start).or_default();
                    let number = header.commit_number;
                    realm.commit_count = realm.commit_count.max(number + 1);
                    let (state_digest, predecessor) =
                        (header.summary.state_digest, parse_predecessor(&record.payload));
                    let first = realm.first_commit.get_or_insert(FirstCommit {
                        number,
                        state_digest,
                        predecessor,
                    });
                    if number == 0 {
                        realm.realm = predecessor.map(RealmId);
                        min_starts.extend(realm.realm.zip(Some(record.location)));
                    } else if realm.realm.is_none()
                        && number < first.number + MAX_IDENTIFICATION_ATTEMPTS
                        && let Some(id) = scan.identify_realm(&record, &candidate_ids)
                    {
                        realm.realm = Some(id);
                        let min_start = min_starts.entry(id).or_default();
                        *min_start = header.realm_start.max(*min_start);
                    }
                }
                LogItem::Side(location, SideRecord::DropRealm { realm }) => {
                    min_starts.insert(realm, location);
                }
                LogItem::Side(location, SideRecord::Metadata { realm, name, value })
                    if location >= first_metadata_location =>
                {
                    state.set_metadata(realm, name, value);
                }
                LogItem::Damage(location) => count_damaged_commit(store, location, &mut realms)?,
                LogItem::Side(..) => {}
            }
        }

        let abandoned = state.metadata.remove(ABANDONED_METADATA_NAME).unwrap_or_default();
        realms.retain(|start, realm| match realm.realm {
            Some(id) if min_starts.get(&id) > Some(start) => false,
            _ if *start >= checkpoint_end => true,
            Some(id) => saved_ids.contains(id.as_bytes()) && !abandoned.contains_key(&id),
            None => !has_all_summaries,
        });
        if store.has_unreadable_packs()? {
            realms.insert(u64::MAX, SalvagedRealm::default());
        }
        state.metadata.retain(|name, _| !is_derived_metadata(name));
        Ok(Self { realms, metadata: state.metadata })
    }
}

/// Counts the damaged record at `location` if its unverified header continues one of `realms`. That
/// matters for a realm's last commit, which no later one reveals.
fn count_damaged_commit(store: &Store, location: u64, realms: &mut SalvagedRealms) -> Result<()> {
    let payload_location = location + RECORD_HEADER_BYTES as u64;
    let bytes = filter_readable(store.read_record_bytes(payload_location, MAX_CHUNK_HEADER_BYTES))?;
    if let Some(header) = bytes.and_then(|bytes| ChunkHeader::parse(&bytes))
        && let Some(realm) = realms.get_mut(&header.realm_start)
        && realm.commit_count == header.commit_number
    {
        realm.commit_count += 1;
    }
    Ok(())
}

/// Returns whether a ledger computes the metadata `name` from its own commits and locations.
fn is_derived_metadata(name: &str) -> bool {
    use crate::{
        closed_redactions, deferred_redactions, legacy_redactions, missing_bodies, redacted_edits,
        redactions, remote, unarchived_redactions,
    };
    name.starts_with(deferred_redactions::METADATA_PREFIX)
        || [
            closed_redactions::METADATA_NAME,
            closed_redactions::CHAIN_METADATA_NAME,
            legacy_redactions::METADATA_NAME,
            legacy_redactions::LOOKUPS_METADATA_NAME,
            legacy_redactions::ERASURES_METADATA_NAME,
            missing_bodies::METADATA_NAME,
            missing_bodies::GONE_METADATA_NAME,
            redacted_edits::METADATA_NAME,
            redactions::METADATA_NAME,
            unarchived_redactions::METADATA_NAME,
            remote::PREFIX_METADATA_NAME,
        ]
        .contains(&name)
}
