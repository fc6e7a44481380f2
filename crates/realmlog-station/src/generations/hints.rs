//! Asks a realm's station for a generation that this node's mirror has yet to reach.
//!
//! The log alone keeps a token from naming another commit. A client can be ahead of the mirror, though:
//! with a receipt, with another node's token, or with a position that the recovery has lost. The
//! station's answer, a **hint**, lets the node convert or refuse those tokens. Hints are in memory,
//! and no recovery waits for one.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use realmlog_ledger::CommitId;
use realmlog_protocol::{
    EvidenceId, Generation, KeyEpoch, OrganizationId, Outcome, RealmId, Receipt, Rejection, decode,
    encode, reject, require,
};
use realmlog_transport::{Channel, Link, Priority, ProtocolVersion, create_call_handler};
use tokio::time::{sleep, timeout};

use super::exchange::CallCounts;
use crate::machine::read_scheduled_generation;
use crate::node::Node;

/// A [`HintRequest`] to any node of the realm's station. The response is an optional [`Hint`].
const HINT_CHANNEL: Channel = Channel::new(10, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long each node of the station has before the next one is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A node that has restarted asks about every realm in which its clients write.
const MAX_CALLS_PER_ORGANIZATION: usize = 512;

#[derive(BorshSerialize, BorshDeserialize)]
struct HintRequest {
    realm: RealmId,
    /// The caller's head. A generation would give its tokens to the commits of another branch.
    head: Option<CommitId>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Hint {
    /// That of the last succession, scheduled or committed.
    generation: Option<Generation>,
    /// The length of the station's log. A longer log decides by itself.
    commit_count: u64,
}

/// A hint, and the generation of the mirror's log when the node asked for it.
#[derive(Clone, Copy)]
struct StoredHint {
    hint: Hint,
    logged: Option<Generation>,
}

impl StoredHint {
    /// Returns the generation for a log of `commit_count` commits whose own is `logged`. A succession
    /// voids the hint, because it can be of a later recovery that has lost the hinted commits.
    fn select_generation(
        self,
        commit_count: u64,
        logged: Option<Generation>,
    ) -> Option<Generation> {
        self.hint
            .generation
            .filter(|_| commit_count <= self.hint.commit_count && logged == self.logged)
    }
}

#[derive(Default)]
pub(super) struct Hints {
    by_realm: RwLock<HashMap<RealmId, StoredHint>>,
    /// For each realm, a station certificate under which this node has every succession or its hint.
    receipt_certificates: RwLock<HashMap<RealmId, EvidenceId>>,
    callers: CallCounts,
}

pub(super) fn register_hint_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, session, request: HintRequest, responder| {
        let (node, caller) = (node.clone(), session.peer().organization);
        if !node.generations.hints.callers.begin_call(caller, MAX_CALLS_PER_ORGANIZATION) {
            return responder.respond(&encode(&None::<Hint>));
        }
        tokio::spawn(async move {
            responder.respond(&encode(&node.answer_hint_request(caller, request).await));
            node.generations.hints.callers.end_call(caller);
        });
    });
    node.transport.register(HINT_CHANNEL, handler);
}

impl Node {
    async fn answer_hint_request(
        &self,
        caller: OrganizationId,
        HintRequest { realm, head }: HintRequest,
    ) -> Option<Hint> {
        self.wait_for_authority().await.ok()?;
        let governed = self.ledgers.governed.clone();
        // The next station's first receipt has another certificate.
        if self.ledgers.get_head(&realm).is_some_and(|head| head.station != self.organization) {
            return Some(Hint::default());
        }
        self.read_state().check_realm_complete(&governed, &realm).ok()?;
        let commit_count = governed.get_last_visible_commit(&realm, &caller)? + 1;
        let generation =
            read_scheduled_generation(&governed, &realm).or(governed.get_generation(&realm));
        if let Some(CommitId { number, hash }) = head.filter(|_| generation.is_some()) {
            let read_header = move || governed.read_commit_header(&realm, number);
            let header = tokio::task::spawn_blocking(read_header).await.ok()?.ok()?;
            if header.is_none_or(|header| header.compute_hash() != hash) {
                return Some(Hint::default());
            }
        }
        self.require_intact_ledger().ok()?;
        Some(Hint { generation, commit_count })
    }

    pub(super) fn get_hinted_generation(&self, realm: &RealmId) -> Option<Generation> {
        let hint = *self.generations.hints.by_realm.read().get(realm)?;
        let commit_count = self.ledgers.get_head(realm).map_or(0, |head| head.number + 1);
        hint.select_generation(commit_count, self.ledgers.get_generation(realm))
    }

    /// Asks `station` for its generation of `realm`. Returns whether this node then has it.
    pub(super) async fn fetch_hint(&self, realm: RealmId, station: OrganizationId) -> bool {
        let head = self.ledgers.get_head(&realm);
        let head = head.map(|head| CommitId { number: head.number, hash: head.commit_hash });
        let logged = self.ledgers.get_generation(&realm);
        let request = &encode(&HintRequest { realm, head });
        let call_node = async |(link, index): (Link, u32)| {
            sleep(HEDGE_DELAY * index).await;
            let session = self.transport.connect(link, CALL_TIMEOUT).await.ok()?;
            // A station with a node of 0.3.0 has made no succession.
            if session.protocol_version() < ProtocolVersion::V3 {
                return Some(Hint::default());
            }
            decode(&session.call(HINT_CHANNEL, request, CALL_TIMEOUT).await.ok()?).ok()?
        };
        let gateway = self.transport.get_session(Link::Organization(station)).map(|it| it.link());
        let nodes = self.list_nodes_to_call(&station).into_iter().map(Link::Bulk);
        let links = gateway.into_iter().chain(nodes).zip(0..);
        let calls = FuturesUnordered::from_iter(links.map(call_node));
        let mut hints = calls.filter_map(std::future::ready);
        let Ok(Some(hint)) = timeout(CALL_TIMEOUT, hints.next()).await else { return false };
        let mut hints = self.generations.hints.by_realm.write();
        match hint.generation.filter(Generation::is_successor) {
            Some(_) => hints.insert(realm, StoredHint { hint, logged }),
            None => hints.remove(&realm),
        };
        true
    }

    /// Asks the station of the mirrored `realm`, if it can have made a succession.
    pub async fn refresh_generation(&self, realm: RealmId) -> bool {
        match self.ledgers.get_head(&realm).map(|head| head.station) {
            Some(station) if station != self.organization && self.may_have_recovered(&station) => {
                self.fetch_hint(realm, station).await
            }
            _ => true,
        }
    }

    /// Returns whether `outcomes` must pass [`Self::confirm_generations`] before a client gets them.
    pub fn has_unconfirmed_generation(&self, outcomes: &[Outcome]) -> bool {
        outcomes.iter().any(|outcome| {
            matches!(outcome, Outcome::Committed(receipt) if !self.is_receipt_confirmed(receipt))
        })
    }

    /// A client reads the head after a receipt under a new station certificate, and takes its
    /// generation for that of the receipt. This waits until that is true, or withholds the receipt.
    pub async fn confirm_generations(&self, outcomes: &mut [Outcome]) {
        let mut receipts = HashMap::default();
        for outcome in &*outcomes {
            if let Outcome::Committed(receipt) = outcome
                && !self.is_receipt_confirmed(receipt)
            {
                receipts.entry(receipt.header.realm).or_insert(&**receipt);
            }
        }
        let confirmations = receipts.into_iter().map(async |(realm, receipt)| {
            let id = receipt.certificate.station_certificate;
            let result = self.wait_for_hint(realm, id, || self.is_receipt_confirmed(receipt)).await;
            result.map_err(|rejection| (realm, rejection))
        });
        let results = futures::future::join_all(confirmations).await;
        for (realm, rejection) in results.into_iter().filter_map(Result::err) {
            for outcome in &mut *outcomes {
                if matches!(outcome, Outcome::Committed(receipt) if receipt.header.realm == realm) {
                    *outcome = Outcome::Unknown(rejection.clone());
                }
            }
        }
    }

    /// Like [`Self::confirm_generations`], for the certificate `id` that a client names. That is no
    /// evidence of a transfer, so only the mirror's own station is asked.
    pub(super) async fn confirm_certificate(
        &self,
        realm: RealmId,
        id: EvidenceId,
    ) -> Result<(), Rejection> {
        let is_confirmed = || self.is_certificate_confirmed(realm, id);
        let _ = self.load_evidence(&id);
        if !is_confirmed()
            && let Ok(holder) = self.evidence.get_station(&id).map(|key| key.organization)
            && self.ledgers.get_head(&realm).is_some_and(|head| head.station != holder)
        {
            let tenures = self.ledgers.select_ledger(&realm).and_then(|it| it.list_tenures(&realm));
            require!(
                tenures.iter().flatten().any(|(_, station)| *station == holder),
                ReplicaBehind,
                "this node has no transfer of realm {realm} to the station of certificate {id}"
            );
            return Ok(());
        }
        self.wait_for_hint(realm, id, is_confirmed).await
    }

    /// Asks the holder of the station certificate `id` for the hint of `realm` until `is_confirmed`.
    async fn wait_for_hint(
        &self,
        realm: RealmId,
        id: EvidenceId,
        is_confirmed: impl Fn() -> bool,
    ) -> Result<(), Rejection> {
        let _ = self.load_evidence(&id);
        let wait_for_hint = async {
            while !is_confirmed() {
                let signer = self.evidence.get_station(&id).map(|key| key.organization);
                if let Some(head) = self.ledgers.get_head(&realm)
                    && self.fetch_hint(realm, signer.unwrap_or(head.station)).await
                {
                    self.generations.hints.receipt_certificates.write().insert(realm, id);
                } else {
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        if timeout(RECEIPT_TIMEOUT, wait_for_hint).await.is_ok()
            || self.ledgers.get_head(&realm).is_none()
        {
            return Ok(());
        }
        let message = "the event has committed, but its station has not confirmed the generation";
        Err(reject!(ReplicaBehind, "{message} of realm {realm} to this node"))
    }

    /// Returns whether this node has every succession of `realm` under certificate `id`, or its hint.
    fn is_certificate_confirmed(&self, realm: RealmId, id: EvidenceId) -> bool {
        self.evidence.get_station(&id).is_ok_and(|key| {
            key.key_epoch == KeyEpoch::default() || key.organization == self.organization
        }) || self.generations.hints.receipt_certificates.read().get(&realm) == Some(&id)
    }

    fn is_receipt_confirmed(&self, receipt: &Receipt) -> bool {
        let realm = receipt.header.realm;
        if self.is_certificate_confirmed(realm, receipt.certificate.station_certificate) {
            return true;
        }
        // This node converts no token of a realm that it lacks, but may be about to get a genesis.
        self.ledgers.get_head(&realm).is_none()
            && (receipt.header.number > 0 || receipt.handoff_hash.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_holds_until_the_log_passes_it_or_gets_a_succession() {
        let [first, second, third] = [5, 6, 7]
            .map(|billions| Some(Generation { first_commit: 8, offset: billions * 1_000_000_000 }));
        let stored =
            StoredHint { hint: Hint { generation: second, commit_count: 20 }, logged: first };
        for (commit_count, logged, expected) in
            [(10, first, second), (20, first, second), (21, first, None), (12, third, None)]
        {
            assert_eq!(stored.select_generation(commit_count, logged), expected, "{commit_count}");
        }
    }
}
