//! Which commits of a mirrored realm have a durable copy. Only the realm's present station can announce
//! that, since it is restored from its own archive or backup. What is not announced is not covered.

use foldhash::HashMap;
use realmlog_ledger::{Coverage, RealmHead};
use realmlog_protocol::{OrganizationId, RealmId, Timestamp};

use crate::context::Context;
use crate::wire::RealmCoverage;

/// What fits in a frame for another organization.
const MAX_ANNOUNCED_REALMS: usize = 4_096;
/// Ends a cycle of announcements that name each other's senders.
const MAX_FOLLOWED_TRANSFERS: usize = 16;

/// The entries that a station announces.
#[derive(Default)]
pub(super) struct OwnCoverage {
    /// For every peer, since a former station may not know a realm's later members.
    public_entries: Vec<RealmCoverage>,
    entries_by_peer: HashMap<OrganizationId, Vec<RealmCoverage>>,
}

impl OwnCoverage {
    fn add_entry(&mut self, peers: &[OrganizationId], entry: RealmCoverage) {
        peers.iter().for_each(|peer| self.entries_by_peer.entry(*peer).or_default().push(entry));
    }

    pub fn list_entries(&self, peer: &OrganizationId) -> Vec<RealmCoverage> {
        let mut entries = self.entries_by_peer.get(peer).cloned().unwrap_or_default();
        entries.extend(&self.public_entries);
        // The entries of realms that were never transferred only allow more to be dropped.
        entries.sort_unstable_by_key(|entry| (entry.tenure_start == 0, entry.realm));
        entries.dedup();
        entries.truncate(MAX_ANNOUNCED_REALMS);
        entries
    }
}

impl Context {
    /// Returns the coverage of the mirror whose head is `head`, or `None` unless the realm's present
    /// station has announced it in its current session.
    pub(super) fn find_coverage(&self, head: &RealmHead) -> Option<Coverage> {
        let governed = &self.ledgers.governed;
        let governed_head = governed.get_head(&head.realm);
        let governed_count = governed_head.map_or(0, |head| head.number + 1);
        if governed_count <= head.number && self.can_fetch_from_former_station(head) {
            return Some(Coverage::from_commit_count(head.number + 1));
        }
        let later_station = self.find_later_station(head);
        let last_head = governed_head.filter(|it| it.number > head.number).unwrap_or(*head);
        let known_station = later_station.unwrap_or(last_head.station);
        if known_station == self.organization {
            return Some(Coverage::from_commit_count(governed_count));
        }
        let (station, time, entry) = self.follow_transfers(known_station, head)?;
        if time == 0 {
            return Some(Coverage::NoBackup);
        }
        let tenure_start = self.ledgers.mirror.list_tenures(&head.realm)?.last()?.0;
        let is_last_tenure =
            station == head.station && entry.is_none_or(|it| it.tenure_start == tenure_start);
        // A lower count is that of a backup from one of the station's earlier tenures.
        let commit_count = entry.map(|it| it.commit_count).filter(|count| *count >= tenure_start);
        Some(Coverage::Prefix {
            commit_count: commit_count.unwrap_or(0),
            time: if is_last_tenure { time } else { 0 },
        })
    }

    /// Returns whether the station of `head` has announced a transfer to one that governs the realm now.
    pub(super) fn has_announced_successor(&self, head: &RealmHead) -> bool {
        self.follow_transfers(head.station, head)
            .is_some_and(|(station, _, entry)| station != head.station && entry.is_some())
    }

    /// Returns the station whose disk share the mirror of `head` uses. In the replay of another
    /// organization's tenure that is a later one, once it has itself confirmed that it governs the realm.
    /// Between the announcement of the departure and that confirmation it is the zero id.
    pub(super) fn find_present_station(&self, head: &RealmHead) -> OrganizationId {
        if head.station == self.organization {
            return head.station;
        }
        let known_station = self.find_later_station(head).unwrap_or(head.station);
        match self.follow_transfers(known_station, head) {
            Some((station, _, entry)) if station == known_station || entry.is_some() => station,
            _ if self.find_announcement(&known_station, &head.realm).is_some() => {
                OrganizationId::ZERO
            }
            _ => known_station,
        }
    }

    /// Returns whether the own station may have released the realm after a tenure that ends after `head`.
    pub(super) fn precedes_own_release(&self, head: &RealmHead) -> bool {
        let released_realms = self.dropping.released_realms.lock();
        released_realms.as_ref().is_none_or(|realms| realms.get(&head.realm) > Some(&head.number))
    }

    /// Returns the last station of `head.realm` in the chain of announcements from `first_station`, and its
    /// announcement. If that is the own station, it is recovering the realm from the former ones' mirrors,
    /// unless it has transferred and released the realm, so that the rest of the chain is unknown.
    fn follow_transfers(
        &self,
        first_station: OrganizationId,
        head: &RealmHead,
    ) -> Option<(OrganizationId, Timestamp, Option<RealmCoverage>)> {
        let mut station = first_station;
        for _ in 0..MAX_FOLLOWED_TRANSFERS {
            let (time, entry) = self.find_announcement(&station, &head.realm)?;
            match entry.map_or(station, |entry| entry.station) {
                next if next == station => return Some((station, time, entry)),
                next if next == self.organization && self.precedes_own_release(head) => {
                    return None;
                }
                next if next == self.organization => {
                    return Some((first_station, self.find_archived_time(&first_station)?, None));
                }
                next => station = next,
            }
        }
        None
    }

    /// Lists what the own station announces about single realms.
    pub(super) fn list_own_coverage(&self) -> OwnCoverage {
        let mut coverage = OwnCoverage::default();
        let Some(station) = self.station.get() else { return coverage };
        let (governed, sender) = (&self.ledgers.governed, self.organization);
        let has_archive = governed.get_archived_time(&sender) > 0;
        let backup_counts = station.list_backup_commit_counts();
        let (own_heads, mut other_heads): (Vec<_>, Vec<_>) =
            governed.list_heads().into_iter().partition(|head| head.station == sender);
        other_heads.retain(|head| self.has_own_tenure(&head.realm));
        let released_realms = station.list_released_realms().into_keys();
        for realm in other_heads.iter().map(|head| head.realm).chain(released_realms) {
            coverage.public_entries.push(RealmCoverage::for_departure(&realm, sender));
            // The mirror of a released realm may not have reached the transfer.
            if let Some(ledger) = self.ledgers.select_ledger(&realm)
                && let Some(receivers) = ledger.get_organizations(&realm)
                && receivers.station != sender
            {
                let entry = RealmCoverage::for_station(realm, sender, receivers.station);
                coverage.add_entry(&receivers.organizations, entry);
                // A former member may be replaying the realm. It learns only of a transfer in its log.
                for (former, number) in ledger.list_former_organizations(&realm) {
                    if number.saturating_add(1) >= receivers.tenure_start {
                        coverage.add_entry(&[former], entry);
                    }
                }
            }
        }
        for RealmHead { realm, .. } in own_heads {
            let tenures = governed.list_tenures(&realm).unwrap_or_default();
            let backup_count = backup_counts.get(&realm).copied();
            if tenures.len() < 2 && backup_count.is_none() {
                continue;
            }
            let Some(receivers) = governed.get_organizations(&realm) else { continue };
            let mut entry = RealmCoverage::for_station(realm, sender, receivers.station);
            if receivers.station == sender && !self.is_importing_realm(&realm) {
                let commit_count = match has_archive {
                    true => governed.count_remote_commits(&realm),
                    false => backup_count.unwrap_or(0),
                };
                entry.tenure_start = receivers.tenure_start;
                entry.commit_count =
                    if commit_count >= entry.tenure_start { commit_count } else { 0 };
            }
            coverage.add_entry(&receivers.organizations, entry);
            // A former station or member learns nothing of the commits after its last one.
            for (former, number) in governed.list_former_organizations(&realm) {
                let visible_count = number.saturating_add(1);
                let has_transfer = tenures.len() > 1 && visible_count >= receivers.tenure_start;
                if has_transfer || tenures.iter().any(|(_, id)| *id == former) {
                    let commit_count = entry.commit_count.min(visible_count);
                    let tenure_start =
                        if number >= entry.tenure_start { entry.tenure_start } else { u64::MAX };
                    coverage.add_entry(
                        &[former],
                        RealmCoverage { tenure_start, commit_count, ..entry },
                    );
                }
            }
        }
        coverage
    }

    /// Distinguishes a realm that has left the own station from a copy for a transfer to it.
    fn has_own_tenure(&self, realm: &RealmId) -> bool {
        let tenures = self.ledgers.governed.list_tenures(realm).unwrap_or_default();
        !self.is_importing_realm(realm) && tenures.iter().any(|(_, id)| *id == self.organization)
    }
}
