//! Runs one realm's machine: observes the node for it, keeps its timer, and carries out its actions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use realmlog_protocol::RealmId;
use realmlog_transport::{Link, TransportError};
use tokio::sync::Notify;
use tokio::time::sleep_until;

use super::machine::{Action, FailureKind, Input, Observation, PullFailure, PullRoute};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake;
use crate::wire::{HeadsKind, Message, Request, Response};

/// How long pushed runs may wait for evidence before their commits are pulled as well.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same during a large fetch, whose source a second copy of the commits would slow down.
const LARGE_EVIDENCE_TIMEOUT: Duration = Duration::from_secs(10);
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(1);

impl Context {
    /// Returns once the machine of `realm` is idle. `wake_up` reports an earlier observation time.
    pub(super) async fn drive_machine(self: Arc<Self>, realm: RealmId, wake_up: Arc<Notify>) {
        // Dropping a pull is safe: a run is applied whole or not at all.
        let mut pull: Option<BoxFuture<'static, Result<(), PullFailure>>> = None;
        loop {
            let observe_at = self.catch_up.get_observation_time(&realm);
            if observe_at.is_none_or(|time| time > Instant::now()) {
                let timer = observe_at.map(|time| sleep_until(time.into()));
                tokio::select! {
                    Some(result) = OptionFuture::from(pull.as_mut()) => {
                        pull = None;
                        self.catch_up.send_input(&realm, Input::PullEnded(result));
                    }
                    Some(()) = OptionFuture::from(timer) => {}
                    () = wake_up.notified() => {}
                }
                continue;
            }
            let mut buffered_number = None;
            if pull.is_none() {
                self.apply_received_copies().await;
                self.wait_for_received_pushes().await;
                buffered_number = self.intake.wait_for_gap_end(&realm).await;
            }
            let observe = || {
                let observation = self.observe_realm(&realm, buffered_number);
                // The machine of a stopped realm drops its claims.
                if observation.is_stopped {
                    for (source, last_number) in self.catch_up.list_claims(&realm) {
                        self.start_excluded_replay(realm, source, last_number);
                    }
                }
                observation
            };
            let (actions, is_idle) = self.catch_up.send_observation(&realm, observe);
            for action in actions {
                match action {
                    Action::Pull { route, last_number } => {
                        pull = Some(self.clone().run_pull(realm, route, last_number).boxed());
                    }
                    Action::CancelPull => pull = None,
                    Action::CompareHead(source, head) => {
                        self.receive_heads(source, HeadsKind::Comparison, vec![head])
                    }
                    Action::BypassRelay(station) => {
                        self.counters.relay_bypasses.add(1);
                        self.send_message(station, &Message::BypassRelay(realm));
                    }
                    Action::RequestHeads(source) => self.inbound.forget_cursor(source),
                    Action::DiscardBufferedRuns => {
                        self.send_intake_input(intake::Input::CatchUpEnded(realm))
                    }
                    Action::ObserveAt(_) | Action::ReleaseSource(_) => {}
                }
            }
            if is_idle {
                return;
            }
        }
    }

    fn observe_realm(&self, realm: &RealmId, buffered_number: Option<u64>) -> Observation {
        let large_resolutions = &self.evidence_fetcher.large_resolutions;
        let evidence_timeout = match large_resolutions.is_any_running() {
            true => LARGE_EVIDENCE_TIMEOUT,
            false => EVIDENCE_TIMEOUT,
        };
        // Read before the head, so that a run that has got its evidence is seen in one of them.
        let waiting_number = self.intake.get_first_waiting_number(realm);
        let head = self.ledgers.mirror.get_head(realm);
        let next_number = head.map_or(0, |head| head.number + 1);
        let is_waiting_for_evidence = waiting_number.is_some_and(|number| number <= next_number);
        let waiting_number = waiting_number.filter(|_| !is_waiting_for_evidence);
        let station = head.map(|head| Link::Organization(head.station));
        let mut members = self.list_fallback_sources(realm);
        members.retain(|member| Some(*member) != station);
        let governed_head = self.ledgers.governed.get_head(realm);
        let own_link = Link::Sibling(self.transport.local_node().index);
        Observation {
            next_number,
            event_count: head.map_or(0, |head| head.event_count),
            station,
            members,
            governed_number: governed_head.map(|head| head.number),
            buffered_number: buffered_number.into_iter().chain(waiting_number).min(),
            pulled_number: self.intake.get_last_pulled_number(realm),
            evidence_timeout: is_waiting_for_evidence.then_some(evidence_timeout),
            is_relay_delay_expected: large_resolutions.has_recent_miss(realm),
            deferred_until: None,
            is_stopped: self.get_stop_condition(realm).is_some(),
            is_closed_to_peers: !self.is_accepting_peer_commits(realm),
            is_closed_to_siblings: !self.is_accepting_commits(realm, own_link.into()),
        }
    }

    async fn run_pull(
        self: Arc<Self>,
        realm: RealmId,
        route: PullRoute,
        last_number: u64,
    ) -> Result<(), PullFailure> {
        let result = match route {
            PullRoute::Governed => {
                let link = Link::Bulk(self.transport.local_node());
                self.pull_commits(realm, link.into(), last_number).await
            }
            _ if self.needs_own_bodies(&realm) => Err(FederationError::Unavailable),
            PullRoute::Bulk(source) => {
                let pull = self.pull_from_nodes(realm, source, last_number);
                self.pull_with_backups(realm, source, last_number, pull).await
            }
            PullRoute::Direct(source) => {
                let pull = self.pull_commits(realm, source.into(), last_number);
                let pull =
                    pull.then(|result| self.redirect_pull(realm, source, last_number, result));
                self.pull_with_backups(realm, source, last_number, pull).await
            }
            PullRoute::Retired(source) => {
                let result = self.pull_retired_commits(realm, source.into(), last_number).await;
                self.redirect_pull(realm, source, last_number, result).await
            }
        };
        let Err(error) = result else { return Ok(()) };
        tracing::debug!(%realm, ?route, %error, "cannot pull commits");
        let kind = match (&error, route.get_source()) {
            (_, Some(source)) if self.transport.get_session(source).is_none() => {
                FailureKind::Disconnected
            }
            (FederationError::RetiredKey, _) => FailureKind::RetiredKey,
            (FederationError::Unavailable, _) => FailureKind::Busy,
            _ if error.is_transient() => FailureKind::Transient,
            _ => FailureKind::Refused,
        };
        Err(PullFailure { kind, message: error.to_string() })
    }

    /// Returns whether the next commit must come from this node's governed copy of `realm`, because
    /// only a page without bodies, such as those that the new station has expired, would fit.
    fn needs_own_bodies(&self, realm: &RealmId) -> bool {
        let governed = &self.ledgers.governed;
        governed.get_head(realm).is_some_and(|head| {
            head.station != self.organization
                && head.number >= self.get_next_number(realm)
                && !governed.has_incoming_copy(realm)
                && governed.has_current_organization(realm, &self.organization)
                && !self.has_space_for_page()
        })
    }

    /// Continues a pull from `source` that has ended with `result`, at the station that removed this
    /// organization. A later station announces that commit, but may hold no certificate of it.
    async fn redirect_pull(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
        result: Result<()>,
    ) -> Result<()> {
        if !matches!((&result, source), (Err(FederationError::NotFound), Link::Organization(_)))
            || !self.has_unmet_claim(&realm, source)
        {
            return result;
        }
        let request = Request::RemovalStation(realm);
        let station = match self.call_peer(source, &request, REDIRECT_TIMEOUT).await {
            Ok(Response::RemovalStation(station)) if station != self.organization => station,
            _ => return result,
        };
        for link in self.list_bulk_links(station) {
            let mut result = self.pull_commits(realm, link.into(), last_number).await;
            if matches!(result, Err(FederationError::RetiredKey)) {
                result = self.pull_retired_commits(realm, link.into(), last_number).await;
            }
            if result.is_ok() {
                return result;
            }
        }
        result
    }

    /// Pulls on a bulk connection to each node behind `source`, until one succeeds.
    pub(super) async fn pull_from_nodes(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) -> Result<()> {
        let mut result = Err(FederationError::NotFound);
        let mut links = self.list_history_links(self.get_link_organization(source), &realm);
        links.retain(|link| {
            !matches!((source, link), (Link::Sibling(index), Link::Bulk(node)) if node.index != index)
        });
        while !links.is_empty() {
            let link = self.connect_to_first(&links).await.ok_or(TransportError::NotConnected)?;
            result = self.pull_commits(realm, link.into(), last_number).await;
            if matches!(result, Ok(()) | Err(FederationError::RetiredKey)) {
                break;
            }
            // Busy followers have served other members, which can spare the gateway.
            let spares_gateway = matches!(result, Err(FederationError::Unavailable))
                && matches!(source, Link::Organization(_));
            let gateway = self.transport.get_session(source).filter(|_| spares_gateway);
            let gateway = gateway.map(|session| Link::Bulk(session.peer()));
            links.retain(|other| *other != link && Some(*other) != gateway);
        }
        result
    }
}
