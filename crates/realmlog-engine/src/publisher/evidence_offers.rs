//! Sends the own organization's evidence to each peer once, ahead of its first use there.
//!
//! This is apart from the [`super::Publisher`], so that an admission never waits for a publication.

use std::collections::VecDeque;
use std::ops::{Deref, Range};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::{EvidenceId, EvidenceObject, OrganizationId, RevocationEntry};

use super::Audience;
use crate::cache::GenerationalCache;
use crate::index_set::IndexSet;

const OFFER_CAPACITY: usize = 1 << 16;
/// The most revocation entries that continue what a peer has been offered, in 128 KiB.
pub const MAX_PUSHED_REVOCATIONS: u64 = 4_096;
/// Any other peer gets this many of the last entries, and fetches the log if it lacks more.
const PUSHED_SUFFIX_LENGTH: u64 = 512;
const MAX_OBJECTS_PER_MESSAGE: usize = 512;
/// The offers of this long are logged, up to [`MAX_LOGGED_OFFERS`]. A peer fetches earlier lost ones.
const LOG_DURATION: Duration = Duration::from_secs(120);
const MAX_LOGGED_OFFERS: usize = 1 << 15;

/// When the receiver verifies pushed evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Urgency {
    /// A station needs it for the events that follow.
    Immediate,
    /// A member needs it only once those events have committed.
    Pooled,
}

/// An admitted event's evidence, and who receives that event. A zero id is the empty revocation log.
pub struct EvidenceUse<'a> {
    pub audience: &'a Audience,
    pub ids: &'a [EvidenceId],
}

/// The peers to which each object has been offered. An offer stands even if its message is lost: it
/// entitles the peer to fetch the object.
#[derive(Default)]
pub struct EvidenceOffers {
    peers: GenerationalCache<EvidenceId, IndexSet, OFFER_CAPACITY>,
    /// The recent offers, in order of time.
    log: VecDeque<(Instant, EvidenceId, IndexSet)>,
    /// By peer index, the organization and the length of the last revocation log that was offered, or
    /// `None` after an outage.
    offered_logs: HashMap<usize, Option<(OrganizationId, u64)>>,
    /// Whether a use has named the empty log. A peer that has been offered no log then has no entry.
    has_seen_empty_log: bool,
}

impl EvidenceOffers {
    pub fn is_offered(&mut self, id: &EvidenceId, peer_index: usize) -> bool {
        self.peers.get(id).is_some_and(|peers| peers.contains(peer_index))
    }

    /// Withdraws the offers that an outage since `start_time` has lost, so that the next use of each
    /// object pushes it again. A fetch would delay every later commit of that use's realm.
    pub fn withdraw_offers(&mut self, peer_index: usize, start_time: Instant) {
        let peer = IndexSet::from_iter([peer_index]);
        self.offered_logs.entry(peer_index).and_modify(|offered| *offered = None);
        for (_, id, peers) in self.log.iter().rev().take_while(|(time, ..)| *time >= start_time) {
            if peers.contains(peer_index) {
                self.peers.get(id).into_iter().for_each(|peers| peers.remove_all(&peer));
            }
        }
    }

    fn log_offer(&mut self, id: EvidenceId, peers: IndexSet, now: Instant) {
        while self.log.len() >= MAX_LOGGED_OFFERS
            || self.log.front().is_some_and(|(time, ..)| now > *time + LOG_DURATION)
        {
            self.log.pop_front();
        }
        self.log.push_back((now, id, peers));
    }

    /// Offers the closure of each use to its audience. While the realm's station is unreachable
    /// nothing is offered, so that the event's next admission pushes it to all.
    pub fn offer_uses<'a, Object: Deref<Target = EvidenceObject>>(
        &mut self,
        uses: impl Iterator<Item = EvidenceUse<'a>>,
        is_station_reachable: impl Fn(&Audience) -> bool,
        read_object: impl Fn(&EvidenceId) -> Option<Object>,
        now: Instant,
    ) -> EvidencePushes {
        let mut new_uses = Vec::new();
        for EvidenceUse { audience, ids } in uses {
            self.has_seen_empty_log |= ids.last() == Some(&EvidenceId::ZERO);
            for id in ids.iter().filter(|id| **id != EvidenceId::ZERO) {
                if !self.peers.get(id).is_some_and(|peers| peers.is_superset(&audience.indexes))
                    && is_station_reachable(audience)
                {
                    new_uses.push((*id, audience));
                }
            }
        }
        let mut pushes = EvidencePushes::default();
        // Stations come first, so that their messages hold the dependencies that they need.
        for (id, audience) in &new_uses {
            let station = IndexSet::from_iter(audience.station_index);
            self.offer_closure(*id, station, Urgency::Immediate, &read_object, now, &mut pushes);
        }
        for (id, audience) in new_uses {
            let members = audience.indexes.clone();
            self.offer_closure(id, members, Urgency::Pooled, &read_object, now, &mut pushes);
        }
        pushes
    }

    /// Offers the closures of `ids` to one peer, which needs them at once.
    pub fn offer_to_peer<Object: Deref<Target = EvidenceObject>>(
        &mut self,
        ids: &[EvidenceId],
        peer_index: usize,
        read_object: impl Fn(&EvidenceId) -> Option<Object>,
        now: Instant,
    ) -> EvidencePushes {
        let mut pushes = EvidencePushes::default();
        for id in ids.iter().filter(|id| **id != EvidenceId::ZERO) {
            let peer = IndexSet::from_iter([peer_index]);
            self.offer_closure(*id, peer, Urgency::Immediate, &read_object, now, &mut pushes);
        }
        pushes
    }

    /// Walks the closure of `root` once for all `peers`. A peer leaves the walk at an object that it has
    /// been offered.
    fn offer_closure<Object: Deref<Target = EvidenceObject>>(
        &mut self,
        root: EvidenceId,
        peers: IndexSet,
        urgency: Urgency,
        read_object: impl Fn(&EvidenceId) -> Option<Object>,
        now: Instant,
        pushes: &mut EvidencePushes,
    ) {
        enum Step<Object> {
            Visit(EvidenceId),
            Push(Object),
        }
        let mut steps = Vec::<(Step<Object>, _)>::new();
        let mut first_step = Some((Step::Visit(root), peers));
        while let Some((step, mut peers)) = first_step.take().or_else(|| steps.pop()) {
            let id = match step {
                Step::Visit(id) => id,
                Step::Push(object) => {
                    pushes.add_object(&object, &peers, urgency);
                    continue;
                }
            };
            let offered_peers = self.peers.get(&id);
            offered_peers.iter().for_each(|offered_peers| peers.remove_all(offered_peers));
            let object: Option<Object> = if peers.is_empty() { None } else { read_object(&id) };
            let Some(object) = object else { continue };
            match offered_peers {
                Some(offered_peers) => offered_peers.insert_all(&peers),
                None => self.peers.insert(id, peers.clone()),
            }
            self.log_offer(id, peers.clone(), now);
            if let EvidenceObject::Revocation(entry) = &*object {
                pushes.revocations.extend(peers.iter().filter_map(|peer_index| {
                    let entry_count = self.offer_revocations(entry, peer_index)?;
                    Some(RevocationPush { peer_index, urgency, last_id: id, entry_count })
                }));
                continue;
            }
            let dependencies = object.list_dependencies();
            steps.push((Step::Push(object), peers.clone()));
            steps.extend(dependencies.map(|id| (Step::Visit(id), peers.clone())));
        }
    }

    /// Returns how many entries, up to `last`, to push to a peer. Returns `None` if it has them.
    fn offer_revocations(&mut self, last: &RevocationEntry, peer_index: usize) -> Option<u64> {
        let empty_log = self.has_seen_empty_log.then_some((last.organization, 0));
        let offered = self.offered_logs.get(&peer_index).copied().unwrap_or(empty_log);
        let offered = offered.filter(|(organization, _)| *organization == last.organization);
        let entry_count = match offered.map(|(_, count)| last.count.saturating_sub(count)) {
            Some(0) => return None,
            Some(entry_count @ ..=MAX_PUSHED_REVOCATIONS) => entry_count,
            _ => last.count.min(PUSHED_SUFFIX_LENGTH),
        };
        self.offered_logs.insert(peer_index, Some((last.organization, last.count)));
        Some(entry_count)
    }
}

/// The end of a revocation log, to be sent to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RevocationPush {
    pub peer_index: usize,
    pub urgency: Urgency,
    pub last_id: EvidenceId,
    pub entry_count: u64,
}

struct Push {
    urgency: Urgency,
    peer_index: usize,
    byte_range: Range<usize>,
}

/// The objects to be sent. All receivers of an object share its encoding.
#[derive(Default)]
#[must_use]
pub struct EvidencePushes {
    /// To be sent in this order, before the objects.
    pub revocations: Vec<RevocationPush>,
    encoded_objects: Vec<u8>,
    pushes: Vec<Push>,
}

impl EvidencePushes {
    fn add_object(&mut self, object: &EvidenceObject, peers: &IndexSet, urgency: Urgency) {
        let start = self.encoded_objects.len();
        borsh::to_writer(&mut self.encoded_objects, object).expect("a Vec accepts every write");
        let byte_range = start..self.encoded_objects.len();
        let build_push = |peer_index| Push { urgency, peer_index, byte_range: byte_range.clone() };
        self.pushes.extend(peers.iter().map(build_push));
    }

    /// Yields each message's peer index, urgency and Borsh-encoded objects, dependencies first.
    pub fn list_messages(
        &mut self,
    ) -> impl Iterator<Item = (usize, Urgency, impl ExactSizeIterator<Item = &[u8]>)> {
        let get_key = |push: &Push| (push.urgency, push.peer_index);
        self.pushes.sort_by_key(get_key);
        let groups = self.pushes.chunk_by(move |left, right| get_key(left) == get_key(right));
        groups.flat_map(|group| group.chunks(MAX_OBJECTS_PER_MESSAGE)).map(|pushes| {
            let objects = pushes.iter().map(|push| &self.encoded_objects[push.byte_range.clone()]);
            (pushes[0].peer_index, pushes[0].urgency, objects)
        })
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{GrantId, Hash, PublicKey, RootRotation, Signature, Signed};

    use super::*;

    /// Objects that each depend on the one before.
    struct Log {
        ids: Vec<EvidenceId>,
        objects: HashMap<EvidenceId, EvidenceObject>,
    }

    impl Log {
        /// Returns root rotations, each with its count in `next_root_key_hash`.
        fn new(length: u64) -> Self {
            Self::build_chain(length, |count, predecessor| {
                let (root_key, next_root_key_hash) = (PublicKey::ZERO, Hash([count as u8; 32]));
                let content = RootRotation { predecessor, root_key, next_root_key_hash };
                EvidenceObject::RootRotation(Signed { content, signature: Signature::ZERO })
            })
        }

        fn build_revocations(length: u64) -> Self {
            Self::build_chain(length, |count, previous| {
                let (organization, grant) = (OrganizationId::ZERO, GrantId::ZERO);
                EvidenceObject::Revocation(RevocationEntry { organization, count, previous, grant })
            })
        }

        fn build_chain(length: u64, build: impl Fn(u64, EvidenceId) -> EvidenceObject) -> Self {
            let mut log = Self { ids: vec![EvidenceId::ZERO], objects: HashMap::default() };
            for count in 1..=length {
                let object = build(count, log.ids[log.ids.len() - 1]);
                log.ids.push(object.compute_id());
                log.objects.insert(object.compute_id(), object);
            }
            log
        }
    }

    fn build_audience(station_index: usize, indexes: &[usize]) -> Audience {
        Audience {
            station: OrganizationId::ZERO,
            station_index: Some(station_index),
            tenure_start: 0,
            organizations: Vec::new(),
            indexes: indexes.iter().copied().collect(),
        }
    }

    fn list_counts(mut pushes: EvidencePushes) -> Vec<(usize, Urgency, Vec<u64>)> {
        let decode_count = |bytes: &[u8]| match borsh::from_slice(bytes).unwrap() {
            EvidenceObject::RootRotation(rotation) => rotation.next_root_key_hash.0[0].into(),
            object => panic!("expected a root rotation, got {object:?}"),
        };
        let messages = pushes.list_messages();
        messages
            .map(|(peer, urgency, objects)| (peer, urgency, objects.map(decode_count).collect()))
            .collect()
    }

    #[test]
    fn each_peer_gets_only_what_it_lacks_with_dependencies_first() {
        let (mut offers, log) = (EvidenceOffers::default(), Log::new(3));
        let read_object = |id: &EvidenceId| log.objects.get(id);
        let now = Instant::now();
        let pushes = offers.offer_to_peer(&log.ids[2..3], 1, read_object, now);
        assert_eq!(list_counts(pushes), [(1, Urgency::Immediate, vec![1, 2])]);

        let audience = &build_audience(2, &[0, 1, 2]);
        let mut offer_head = |is_reachable| {
            let uses = [EvidenceUse { audience, ids: &log.ids[3..] }].into_iter();
            list_counts(offers.offer_uses(uses, |_| is_reachable, read_object, now))
        };
        assert_eq!(offer_head(false), []);
        let expected = [
            (2, Urgency::Immediate, vec![1, 2, 3]),
            (0, Urgency::Pooled, vec![1, 2, 3]),
            (1, Urgency::Pooled, vec![3]),
        ];
        assert_eq!(offer_head(true), expected);
        assert_eq!(offer_head(true), []);
        assert!(offers.is_offered(&log.ids[1], 0) && !offers.is_offered(&log.ids[1], 3));
    }

    #[test]
    fn the_next_use_pushes_again_only_what_an_outage_has_lost() {
        let (mut offers, log, start_time) =
            (EvidenceOffers::default(), Log::new(3), Instant::now());
        let (audience, outage_time) = (&build_audience(0, &[0, 1]), start_time + LOG_DURATION / 2);
        let offer_entry = |offers: &mut EvidenceOffers, index: usize, now| {
            let uses = [EvidenceUse { audience, ids: &log.ids[index..=index] }].into_iter();
            list_counts(offers.offer_uses(uses, |_| true, |id| log.objects.get(id), now))
        };
        offer_entry(&mut offers, 1, start_time);
        offer_entry(&mut offers, 3, outage_time);

        offers.withdraw_offers(1, outage_time);

        assert_eq!(offer_entry(&mut offers, 3, outage_time), [(1, Urgency::Pooled, vec![2, 3])]);
    }

    #[test]
    fn a_revocation_log_is_pushed_from_its_last_offer_unless_that_is_unknown_or_far_behind() {
        let (mut offers, log, now) =
            (EvidenceOffers::default(), Log::build_revocations(9_400), Instant::now());
        let offer_log = |offers: &mut EvidenceOffers, count: usize, peer_index| {
            let ids = &log.ids[count..=count];
            let mut pushes = offers.offer_to_peer(ids, peer_index, |id| log.objects.get(id), now);
            assert_eq!(pushes.list_messages().count(), 0);
            assert!(pushes.revocations.iter().all(|push| push.last_id == ids[0]));
            Vec::from_iter(pushes.revocations.iter().map(|push| push.entry_count))
        };
        assert_eq!(offer_log(&mut offers, 100, 0), [100]);
        assert_eq!(offer_log(&mut offers, 4_196, 0), [4_096]);
        assert_eq!(offer_log(&mut offers, 4_196, 1), [512]);
        assert!(offer_log(&mut offers, 4_000, 0).is_empty());
        assert_eq!(offer_log(&mut offers, 9_399, 0), [512]);
        assert_eq!(offer_log(&mut offers, 9_400, 0), [1]);
        assert!(offer_log(&mut offers, 9_400, 0).is_empty());

        offers.withdraw_offers(0, now);

        assert_eq!(offer_log(&mut offers, 9_400, 0), [512]);

        let uses = [EvidenceUse { audience: &build_audience(0, &[0]), ids: &log.ids[..1] }];
        let _ = offers.offer_uses(uses.into_iter(), |_| true, |id| log.objects.get(id), now);
        assert_eq!(offer_log(&mut offers, 4_000, 2), [4_000]);
    }
}
