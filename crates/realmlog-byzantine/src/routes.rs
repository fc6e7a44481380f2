//! Delivers one case, and its valid twin, to real nodes by one route.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use realmlog_federation::wire::{HeadsKind, Message, MisbehaviourProof};
use realmlog_protocol::{Action, CertifiedRun, CommitHeader, Entry, ErrorCode, Outcome};
use realmlog_testkit::Organization;

use crate::cases::{BuildEntry, Case, CaseKind, Offer};
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::runs::compute_last_header;
use crate::station_wire::{CopyStatus, EventItem};

/// How data reaches a real node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// The station pushes a compact run.
    Live,
    /// Another member pushes a plain run.
    Relay,
    /// A member announces a head, and the node pulls what follows its own.
    GapFill,
    /// The node is a new member, and pulls the log from commit 0.
    Replay,
    /// The station pushes a run, and the node must fetch all evidence.
    EvidenceFetch,
    /// A member presents the run as a proof of misbehaviour.
    Proof,
    /// One real member gets the run, and a second can learn of it only from the first.
    OtherMember,
    /// An admitted event is sent to a real station.
    Station,
}

impl Route {
    pub const ALL: [Self; 8] = [
        Self::Live,
        Self::Relay,
        Self::GapFill,
        Self::Replay,
        Self::EvidenceFetch,
        Self::Proof,
        Self::OtherMember,
        Self::Station,
    ];

    /// A station takes only entries, and a member passes on only what is certified.
    pub fn can_carry(self, case: &Case) -> bool {
        match self {
            Self::Station => matches!(case.kind, CaseKind::Entry(..)),
            Self::OtherMember => !matches!(case.kind, CaseKind::Uncertified(_)),
            _ => true,
        }
    }
}

/// The mocks of one route.
pub struct RoutePeers {
    pub route: Route,
    pub station: Arc<MockPeer>,
    pub relay: Arc<MockPeer>,
}

/// One case by one route.
pub struct Trial<'a> {
    pub harness: &'a Harness,
    pub peers: &'a RoutePeers,
    pub case: &'a Case,
    pub seed: u64,
}

/// A realm that a real organization has stopped, and its last good commit.
pub type StoppedRealm = (Arc<Organization>, CommitHeader);

impl Trial<'_> {
    pub async fn run(&self) -> Result<Option<StoppedRealm>> {
        let code = match (self.case.kind, self.peers.route) {
            (CaseKind::Entry(build_entry, code), Route::Station) => {
                return self.check_refusal(build_entry, code).await.map(|()| None);
            }
            (CaseKind::Uncertified(_), _) => return self.check_discard().await.map(|()| None),
            (CaseKind::Entry(_, code), _) => Some(code),
            (CaseKind::Commit(_, code), _) => code,
        };
        let control = async { self.check_control().await.context("control") };
        let (head, ()) = tokio::try_join!(self.check_quarantine(code), control)?;
        Ok(Some((self.list_targets()[0].clone(), head)))
    }

    /// Lists the organization that the mocks send to, and then any that must learn from it.
    fn list_targets(&self) -> Vec<&Arc<Organization>> {
        let mut targets = vec![&self.harness.alpha, &self.harness.gamma];
        targets.rotate_left((self.seed % 2) as usize);
        targets.truncate(if self.peers.route == Route::OtherMember { 2 } else { 1 });
        targets
    }

    fn get_sender(&self) -> &Arc<MockPeer> {
        match self.peers.route {
            Route::Relay | Route::GapFill | Route::Proof => &self.peers.relay,
            _ => &self.peers.station,
        }
    }

    async fn expect_at_targets(&self, head: &CommitHeader, expected: Expected) -> Result<()> {
        for target in self.list_targets() {
            self.harness.expect_realm(target, head, expected).await?;
        }
        Ok(())
    }

    async fn check_control(&self) -> Result<()> {
        let (fixture, offer) = self.prepare_offer(true).await?;
        self.deliver_valid_offer(&fixture, &offer).await
    }

    async fn check_quarantine(&self, code: Option<ErrorCode>) -> Result<CommitHeader> {
        let (fixture, offer) = self.prepare_offer(false).await?;
        let head = compute_last_header(&offer.prefix);
        self.deliver_offer(&fixture, &offer).await?;
        self.expect_at_targets(&head, Expected::Stopped(code)).await?;
        Ok(head)
    }

    /// The uncertified run has no effect, and the genuine one then applies in the same realm.
    async fn check_discard(&self) -> Result<()> {
        let (fixture, offer) = self.prepare_offer(false).await?;
        let (sender, target) = (self.get_sender(), self.list_targets()[0]);
        let head = compute_last_header(&offer.prefix);
        self.deliver_offer(&fixture, &offer).await?;
        if matches!(self.peers.route, Route::GapFill | Route::Replay) {
            sender
                .wait_for(target.id(), "a history request", |exchange| {
                    exchange.has_history_request(head.realm).then_some(())
                })
                .await?;
        }
        self.harness.wait_for_intake(sender, target).await?;
        self.expect_at_targets(&head, Expected::NotAhead).await?;
        let genuine = Offer { run: fixture.certify_log(head.number + 1), ..offer };
        self.deliver_valid_offer(&fixture, &genuine).await.context("control")
    }

    /// Builds the case in a new realm, and brings the targets to the commit before it.
    async fn prepare_offer(&self, is_control: bool) -> Result<(Fixture, Offer)> {
        let RoutePeers { route, station, relay } = self.peers;
        let targets = self.list_targets();
        let members: Vec<_> = targets.iter().map(|target| target.id()).chain([relay.id]).collect();
        let seed = derive_seed(self.seed, &is_control.to_string());
        let mut fixture = Fixture::create(station, station.id, &members, seed).await?;
        fixture.is_control = is_control;
        let offer = self.case.build_offer(&mut fixture).await?;
        for target in &targets {
            station.serve_evidence(target.id(), &fixture.list_evidence());
        }
        if !matches!(route, Route::EvidenceFetch | Route::Replay | Route::Proof) {
            station.push_evidence(targets[0].id(), fixture.list_evidence()).await?;
        }
        if *route != Route::Replay {
            for target in &targets {
                station.push_log(target.id(), &offer.prefix).await?;
            }
            let head = compute_last_header(&offer.prefix);
            self.expect_at_targets(&head, Expected::Running).await.context("prefix")?;
        }
        Ok((fixture, offer))
    }

    async fn deliver_valid_offer(&self, fixture: &Fixture, offer: &Offer) -> Result<()> {
        self.deliver_offer(fixture, offer).await?;
        self.expect_at_targets(&compute_last_header(&offer.run), Expected::Running).await
    }

    async fn deliver_offer(&self, fixture: &Fixture, offer: &Offer) -> Result<()> {
        let (sender, target, run) = (self.get_sender(), self.list_targets()[0].id(), &offer.run);
        match self.peers.route {
            // A decoder may refuse more entries than a commit can hold, which closes the session.
            Route::Live if offer.is_within_limits() => sender.push_compact_run(target, run).await,
            Route::GapFill => {
                sender.announce_runs(target, HeadsKind::Changed, vec![run.clone()]).await
            }
            Route::Replay => {
                sender.announce_runs(target, HeadsKind::Changed, list_pages(offer)).await
            }
            Route::Proof => {
                let (certified, evidence) = (run.clone(), fixture.list_evidence());
                let proof = MisbehaviourProof::InvalidCommit { certified, evidence };
                sender.send_message(target, &Message::Proof(Arc::new(proof))).await
            }
            _ => sender.push_run(target, run).await,
        }
    }

    /// A real station refuses the entry with `code`, and commits its twin.
    async fn check_refusal(&self, build_entry: BuildEntry, code: ErrorCode) -> Result<()> {
        let (peer, station) = (&self.peers.station, &self.harness.alpha);
        let mut control =
            Fixture::create(peer, station.id(), &[], derive_seed(self.seed, "control")).await?;
        control.is_control = true;
        let twin = build_entry(&mut control).await?;
        self.start_transfer_target(&control, &twin).await?;
        control.commit_entry(twin).await.context("control").context(Violation::RealmStalled)?;

        let mut fixture = Fixture::create(peer, station.id(), &[], self.seed).await?;
        let entry = build_entry(&mut fixture).await?;
        let next_station = self.start_transfer_target(&fixture, &entry).await?;
        peer.serve_evidence(station.id(), &fixture.list_evidence());
        // The station answers a retired key as a transient failure, which asks for a new admission.
        let is_transient = code == ErrorCode::RetiredKeyEpoch;
        let outcome = match is_transient {
            true => {
                peer.submit_once(station.id(), &[EventItem::from_entry(entry)]).await?.remove(0)
            }
            false => peer.submit_entry(station.id(), &entry).await?,
        };
        match outcome {
            Outcome::Committed(receipt) => Violation::InvalidAccepted.report_if(
                code != ErrorCode::DuplicateEvent || !fixture.headers.contains(&receipt.header),
                &format!("the station returned commit {}", receipt.header.number),
            )?,
            Outcome::Refused(rejection) | Outcome::Expired(rejection) => {
                ensure!(
                    rejection.code == code,
                    "expected {code}, but the station answered {rejection}"
                );
            }
            Outcome::Unknown(rejection) => {
                ensure!(is_transient, "the outcome is unknown: {rejection}")
            }
        }
        Violation::InvalidAccepted.report_if(
            next_station.is_some_and(|peer| !peer.list_copy_requests().is_empty()),
            "the station started the copy for an invalid transfer",
        )?;
        self.harness.expect_realm(station, &fixture.get_head(), Expected::Running).await
    }

    /// If `entry` is a transfer, starts its next station, which confirms every copy.
    async fn start_transfer_target(
        &self,
        fixture: &Fixture,
        entry: &Entry,
    ) -> Result<Option<Arc<MockPeer>>> {
        if !matches!(entry.event.action, Action::RealmTransfer(_)) {
            return Ok(None);
        }
        let harness = self.harness;
        harness.start_next_station(fixture, &harness.alpha, CopyStatus::Replicated).await.map(Some)
    }
}

/// Returns the whole log as one page, unless the offered run has another predecessor or key.
fn list_pages(Offer { prefix, run }: &Offer) -> Vec<CertifiedRun> {
    let head = compute_last_header(prefix);
    if run.run.previous_hash != head.compute_hash()
        || run.certificate.station_certificate != prefix.certificate.station_certificate
    {
        return vec![prefix.clone(), run.clone()];
    }
    let mut page = CertifiedRun { run: prefix.run.clone(), certificate: run.certificate.clone() };
    page.run.commits.extend_from_slice(&run.run.commits);
    vec![page]
}
