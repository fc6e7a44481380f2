//! Runs the [`MirrorIntake`] machine: passes it inputs from any thread, executes its actions on the
//! thread of the input, and lets tasks wait for its state.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use realmlog_engine::mirror_intake::{self, FrameCounts, IntakeTypes, MirrorIntake, MirrorView};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::{Link, Session};
use smallvec::SmallVec;
use tokio::sync::Notify;

use super::{Delivery, IncompleteDelivery, PushedData, VerifiedDelivery};
use crate::context::Context;
use crate::error::Result;
use crate::workers::run_by_size;

pub(crate) struct NodeTypes;

impl IntakeTypes for NodeTypes {
    type Link = Link;
    type Frame = (Session, PushedData);
    type DecodedRun = Delivery;
    type IncompleteRun = IncompleteDelivery;
    type VerifiedRun = VerifiedDelivery;
}

pub(crate) type Input = mirror_intake::Input<NodeTypes>;
pub(super) type Action = mirror_intake::Action<NodeTypes>;
type Machine = MirrorIntake<NodeTypes>;
/// The next action is the last.
type ActionStack = SmallVec<[Action; 4]>;

#[derive(Default)]
pub(crate) struct Intake {
    machine: Mutex<Machine>,
    pub(super) timeout_advanced: Notify,
    pub(super) batch_processed: Notify,
    writer_released: Notify,
    /// Returns whether a client waits for this node's next commits.
    pub subscriber_probe: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Intake {
    /// Calls `access` with the machine and the time. `access` may use only a [`MirrorView`].
    pub fn access_machine<R>(&self, access: impl FnOnce(&mut Machine, Instant) -> R) -> R {
        let (machine, now) = (&mut *self.machine.lock(), Instant::now());
        let previous_timeout = machine.poll_timeout(now);
        let result = access(machine, now);
        let timeout = machine.poll_timeout(now);
        if timeout.is_some_and(|time| previous_timeout.is_none_or(|previous| time < previous)) {
            self.timeout_advanced.notify_one();
        }
        result
    }

    /// Asks for a batch even if no frame is queued.
    pub fn request_batch(&self) {
        self.access_machine(|machine, _| machine.request_batch());
    }

    pub fn count_received_pushes(&self) -> u64 {
        self.machine.lock().get_received_counts().pushes
    }

    /// Sets whether other members wait for this node to forward the runs of `station`.
    pub fn set_relayed_station(&self, station: Link, is_relayed: bool) {
        self.machine.lock().set_relayed_station(station, is_relayed);
    }

    pub fn has_relayed_station(&self) -> bool {
        !self.machine.lock().get_relayed_stations().is_empty()
    }

    pub fn is_relayed_station(&self, station: Link) -> bool {
        self.machine.lock().get_relayed_stations().contains(&station)
    }

    /// Returns whether the runs of `realm` have recently arrived through a relay.
    pub fn is_relayed(&self, realm: &RealmId) -> bool {
        self.access_machine(|machine, now| machine.is_relayed(realm, now))
    }

    /// Returns a commit of `realm` before which no run waits for evidence, if any run does.
    pub fn get_first_waiting_number(&self, realm: &RealmId) -> Option<u64> {
        self.machine.lock().get_first_waiting_number(realm)
    }

    /// Returns the last commit of the realm's most recent run that was not pushed.
    pub fn get_last_pulled_number(&self, realm: &RealmId) -> Option<u64> {
        self.machine.lock().get_last_pulled_number(realm)
    }

    /// Makes the caller the writer of `realm`. It must not await anything before it has written.
    pub async fn acquire_writer(&self, realm: RealmId) {
        wait_until(&self.writer_released, || self.try_acquire_writer(realm).then_some(())).await;
    }

    /// Like [`Self::acquire_writer`], but returns `false` if the realm has a writer.
    pub fn try_acquire_writer(&self, realm: RealmId) -> bool {
        self.machine.lock().acquire_writers(std::iter::once(realm)).1.is_empty()
    }

    /// Waits until `realm` has no writer, so that each verified run is in the mirror or buffered.
    /// Returns the first buffered commit.
    pub async fn wait_for_gap_end(&self, realm: &RealmId) -> Option<u64> {
        let read_number = || {
            let machine = self.machine.lock();
            (!machine.has_writer(realm)).then(|| machine.get_first_buffered_number(realm))
        };
        wait_until(&self.writer_released, read_number).await
    }
}

/// Calls `check` now and after each notification of `event`, until it returns a value.
async fn wait_until<T>(event: &Notify, mut check: impl FnMut() -> Option<T>) -> T {
    loop {
        let notified = event.notified();
        if let Some(value) = check() {
            return value;
        }
        notified.await;
    }
}

impl MirrorView for Context {
    fn get_next_number(&self, realm: &RealmId) -> u64 {
        Context::get_next_number(self, realm)
    }

    fn get_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        self.get_mirrored_station(realm)
    }

    fn is_lagging(&self, realm: &RealmId) -> bool {
        self.catch_up.is_lagging(realm)
    }
}

impl Context {
    /// Passes `input` to the machine, and executes all actions that follow from it.
    pub fn send_intake_input(self: &Arc<Self>, input: Input) {
        let mut actions = ActionStack::new();
        self.collect_actions(input, &mut actions);
        while let Some(action) = actions.pop() {
            if let Some(input) = self.execute_action(action) {
                self.collect_actions(input, &mut actions);
            }
        }
    }

    /// Queues a frame of `byte_count` bytes for a later batch.
    pub fn queue_frame(self: &Arc<Self>, session: &Session, data: PushedData, byte_count: usize) {
        let (link, frame) = (session.link(), (session.clone(), data));
        self.send_intake_input(match session.is_own_organization() {
            false => Input::PushedFrame { link, frame, byte_count },
            true => {
                let has_subscriber = self.intake.subscriber_probe.get().is_some_and(|it| it());
                Input::CopiedFrame { link, frame, byte_count, has_subscriber }
            }
        });
    }

    /// Returns once every copy that a sibling has sent so far is applied.
    pub async fn apply_received_copies(&self) {
        self.intake.access_machine(|machine, _| machine.request_copies());
        self.wait_for_received_frames(|counts| counts.copies).await;
    }

    /// Returns once every frame that a peer has pushed so far is processed.
    pub async fn wait_for_received_pushes(&self) {
        self.wait_for_received_frames(|counts| counts.pushes).await;
    }

    /// Returns once `delivery` has been applied, refused or buffered behind a gap.
    pub async fn submit_delivery_in_order(self: &Arc<Self>, delivery: VerifiedDelivery) {
        if let Err(error) =
            self.prepare_mirror_state(delivery.get_realm(), delivery.get_state_use()).await
        {
            return self.discard_unready_runs(vec![delivery], &error);
        }
        self.intake.acquire_writer(delivery.get_realm()).await;
        let context = self.clone();
        run_by_size(delivery.is_large(), move || context.write_pulled_delivery(delivery)).await;
    }

    /// The caller is the writer of the realm of `delivery`, and stops being it. It has prepared the
    /// realm's state, and left the event loop if `delivery` is large.
    pub fn write_pulled_delivery(self: &Arc<Self>, delivery: VerifiedDelivery) {
        let mut actions = ActionStack::new();
        self.collect_actions(Input::Pulled(delivery), &mut actions);
        let Some(Action::Apply { realms, runs }) = actions.pop() else {
            unreachable!("a pulled run is applied at once")
        };
        self.send_intake_input(Input::Applied { realms, early_runs: self.apply_deliveries(runs) });
        self.request_forwarding();
    }

    async fn wait_for_received_frames(&self, select_count: fn(FrameCounts) -> u64) {
        let Intake { machine, batch_processed, .. } = &self.intake;
        let expected_count = select_count(machine.lock().get_received_counts());
        let check = || {
            let processed_count = select_count(machine.lock().get_processed_counts());
            (processed_count >= expected_count || self.shutdown.is_cancelled()).then_some(())
        };
        wait_until(batch_processed, check).await;
    }

    /// Ends the waits for frames. The layer has been shut down.
    pub fn close_intake(&self) {
        self.intake.batch_processed.notify_waiters();
    }

    fn collect_actions(&self, input: Input, actions: &mut ActionStack) {
        let first_index = actions.len();
        self.intake.access_machine(|machine, now| {
            machine.handle_input(input, self, now);
            actions.extend(std::iter::from_fn(|| machine.poll_action()));
        });
        actions[first_index..].reverse();
    }

    /// Returns the input that reports the result of `action`, if it has one now.
    fn execute_action(self: &Arc<Self>, action: Action) -> Option<Input> {
        match action {
            Action::Verify(deliveries) => return Some(self.verify_pushed_runs(deliveries)),
            Action::Apply { mut realms, mut runs } => {
                self.defer_unready_realms(&mut realms, &mut runs);
                return Some(Input::Applied { realms, early_runs: self.apply_deliveries(runs) });
            }
            Action::ClaimBufferedRun(range) => {
                let is_recorded = self.record_claim(range.realm, range.link, range.last_number);
                return (!is_recorded).then_some(Input::ClaimRefused(range));
            }
            Action::Claim(range) => {
                self.record_claim(range.realm, range.link, range.last_number);
            }
            Action::VerifyIsolated(deliveries, reservation) => {
                let (context, worker) = (self.clone(), self.clone());
                self.spawn_task(async move {
                    let verify =
                        move || worker.send_intake_input(worker.verify_pushed_runs(deliveries));
                    context.workers.run_job(true, verify).await;
                    context.send_intake_input(Input::Released(reservation));
                });
            }
            Action::FetchEvidence(incomplete, reservation) => {
                let (context, realm) = (self.clone(), incomplete.delivery.get_realm());
                self.spawn_task(async move {
                    if let Err(error) = context.apply_with_evidence(incomplete).await {
                        tracing::debug!(%realm, %error, "cannot verify a pushed run");
                    }
                    context.send_intake_input(Input::Released(reservation));
                });
            }
            Action::RefuseFrame((session, _)) => {
                tracing::warn!(peer = %session.peer(), "closing a session because the intake queue is full");
                self.inbound.forget_cursor(session.link());
                session.close();
            }
            Action::ReportUncertifiedRun(range, rejection) => {
                let (link, realm) = (range.link, range.realm);
                tracing::warn!(?link, %realm, %rejection, "a peer sent an uncertified run");
            }
            Action::ReportReader => self.report_reader(),
            Action::NotifyWriters => self.intake.writer_released.notify_waiters(),
            Action::ObserveRealm(realm) => self.catch_up.request_observation(&realm),
            Action::ProcessBatch(_) => unreachable!("only the batch task sends a tick"),
        }
        None
    }

    async fn apply_with_evidence(self: &Arc<Self>, incomplete: IncompleteDelivery) -> Result<()> {
        let IncompleteDelivery { mut delivery, requests } = incomplete;
        let _pin = self.pin_run_evidence(&delivery);
        self.resolve_run_evidence(&mut delivery, requests, &[]).await?;
        let (verified, context) = (self.verify_with_evidence(*delivery, &[]).await?, self.clone());
        let is_large = verified.is_large();
        let input = Input::Verified { runs: vec![verified], failures: Vec::new() };
        run_by_size(is_large, move || context.send_intake_input(input)).await;
        Ok(())
    }
}
