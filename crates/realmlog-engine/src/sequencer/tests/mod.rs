//! Drives a sequencer whose stages succeed at once, and whose barriers and proposals the test ends.

mod barriers;
mod cycles;
mod forwarding;
mod overload;
mod own_entries;
mod repeats;
mod requests;
mod uplink;

use std::sync::Arc;

use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_protocol::{
    Action as EventAction, ErrorCode, Outcome, PersonId, Signable, SignedEvent, Submission, reject,
};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const PROPOSAL_TIME: u64 = 99;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// Replies and commands are numbers.
struct Harness {
    sequencer: Sequencer<u32, u32>,
    now: Instant,
    tick: TickState,
    is_leader: bool,
    evidence: Arc<EvidenceCache>,
    organization: TestOrganization,
    signer: TestSigner,
    realm: TestRealm,
    client: Sender,
    person: Option<PersonId>,
    /// Where the clients' events are ordered, if not at this station.
    foreign_station: Option<OrganizationId>,
    admission_age: Duration,
    barriers: Vec<CycleId>,
    admission_times: Vec<u64>,
    drafts: Vec<Draft>,
    messages: Vec<Message>,
    response_batches: Vec<Vec<Response>>,
    connect_count: usize,
    uplink_delay: Option<Duration>,
    /// The receivers of each client's event.
    copy_count: usize,
    is_revoked: bool,
}

impl Harness {
    fn new(tick: TickState) -> Self {
        let (evidence, now) = (Arc::default(), Instant::now());
        let mut organization = TestOrganization::new(0, &evidence);
        let signer = organization.add_person();
        let realm = TestRealm::create(&organization, &signer, &organization);
        let config = SequencerConfig {
            max_queued_bytes: 64 << 20,
            worker_count: 2,
            request_timeout: REQUEST_TIMEOUT,
            person_events_per_second: 1000,
        };
        Self {
            sequencer: Sequencer::new(&config, now),
            now,
            tick,
            is_leader: true,
            evidence,
            organization,
            signer,
            realm,
            client: Sender::Client(ClientId::generate(), None),
            person: None,
            foreign_station: None,
            admission_age: Duration::ZERO,
            barriers: Vec::new(),
            admission_times: Vec::new(),
            drafts: Vec::new(),
            messages: Vec::new(),
            response_batches: Vec::new(),
            connect_count: 0,
            uplink_delay: Some(Duration::ZERO),
            copy_count: 0,
            is_revoked: false,
        }
    }

    fn sign_event(&mut self, action: EventAction) -> SignedEvent {
        let circle = self.realm.get_root_circle();
        self.realm.build_event(&self.signer, circle, action).sign(&self.signer.key)
    }

    /// Submits one post, whose body counts for `body_bytes`.
    fn submit_post(&mut self, reply: u32, body_bytes: usize) {
        let mut body = TestRealm::build_default_body();
        body.content = vec![0; body_bytes].into();
        let submission =
            Submission { event: self.sign_event(EventAction::MessagePost), body: Some(body) };
        let mut request = NewRequest::from_submissions(self.client, self.person, vec![submission]);
        request.is_revoked = self.is_revoked;
        request.set_delivery_costs(|_, body_bytes| {
            let person = self.person.filter(|_| self.copy_count > 0)?;
            Some(DeliveryCost { person, byte_count: self.copy_count * body_bytes })
        });
        self.send_input(Input::Request(request, reply));
    }

    /// Submits `events` as one batch of another organization.
    fn submit_entries(&mut self, reply: u32, events: &[SignedEvent]) {
        let entries = self.organization.admit_events(events.to_vec()).into_iter();
        let items = entries.map(|entry| (Work::Admitted(Box::new([entry])), None));
        let request =
            NewRequest::new(Sender::Peer(self.organization.id), items, vec![events.len()]);
        self.send_input(Input::Request(request, reply));
    }

    fn submit_peer_post(&mut self, reply: u32) {
        let event = self.sign_event(EventAction::MessagePost);
        self.submit_entries(reply, &[event]);
    }

    fn send_input(&mut self, input: Input<u32, u32>) {
        self.sequencer.handle_input(input, self.now);
        self.run_actions(self.tick);
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.run_actions(self.tick);
    }

    /// Opens a tick after `interval`, and closes it.
    fn run_tick(&mut self, interval: Duration) {
        self.now += interval;
        self.run_actions(TickState::Started);
    }

    fn run_actions(&mut self, mut tick: TickState) {
        loop {
            self.sequencer
                .handle_input(Input::Status { tick, is_leader: self.is_leader }, self.now);
            let actions = Vec::from_iter(std::iter::from_fn(|| self.sequencer.poll_action()));
            if actions.is_empty() {
                return;
            }
            actions.into_iter().for_each(|action| self.run_action(action));
            tick = if tick == TickState::Started { TickState::Open } else { tick };
        }
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::StartBarrier(cycle) => self.barriers.push(cycle),
            Action::Verify { cycle, batch } => self.verify_batch(cycle.id, batch),
            Action::Admit { cycle, jobs, time, full_stations } => {
                self.admission_times.push(time);
                let ready_jobs = self.admit_jobs(jobs.verified_events, &full_stations);
                self.sequencer
                    .handle_input(Input::Admitted { cycle: cycle.id, ready_jobs }, self.now);
            }
            Action::Propose(draft) => self.drafts.push(draft),
            Action::Send(message, _) => self.messages.push(message),
            Action::VerifyResponses(responses) => self.response_batches.push(responses),
            Action::Connect(_) => self.connect_count += 1,
            Action::MeasureUplink => {
                self.sequencer.handle_input(Input::UplinkDelay(self.uplink_delay), self.now)
            }
        }
    }

    fn verify_batch(&mut self, cycle: CycleId, batch: Batch) {
        let (mut unadmitted_jobs, mut ready_jobs) =
            (UnadmittedJobs::default(), ReadyJobs::default());
        let verifier = Verifier::new(&self.evidence, SignaturePolicy::Trusted);
        let events = batch.events.into_iter().map(|job| job.map_item(Work::Bare));
        for Job { item, body, slot } in
            events.chain(batch.requests.into_iter().flat_map(|it| it.jobs))
        {
            match item {
                Work::Bare(event) => {
                    let item = verifier.verify_boxed_events(vec![event]).remove(0).unwrap();
                    unadmitted_jobs.verified_events.push(Job { item, body, slot });
                }
                Work::Verified(item) => {
                    unadmitted_jobs.verified_events.push(Job { item, body, slot })
                }
                Work::Admitted(entry) => {
                    let item = verifier.verify_boxed_entries(vec![entry]).remove(0).unwrap();
                    ready_jobs.entries.push(Job { item, body, slot });
                    ready_jobs.max_admission_age = self.admission_age;
                }
                Work::Lookup(item) => ready_jobs.lookups.push(Job { item: *item, body, slot }),
            }
        }
        self.sequencer
            .handle_input(Input::Verified { cycle, unadmitted_jobs, ready_jobs }, self.now);
    }

    fn admit_event(&self, event: VerifiedEvent) -> VerifiedEntry {
        let entry = self.organization.admit_event(event.get_event().clone());
        let verifier = Verifier::new(&self.evidence, SignaturePolicy::Trusted);
        verifier.verify_entries(vec![entry]).remove(0).unwrap()
    }

    fn admit_jobs(
        &mut self,
        mut jobs: Vec<Job<VerifiedEvent>>,
        full_stations: &[OrganizationId],
    ) -> ReadyJobs {
        let Some(organization) = self.foreign_station else {
            let entries = jobs.into_iter().map(|job| job.map_item(|it| self.admit_event(it)));
            return ReadyJobs::new(entries.collect(), Vec::new());
        };
        if full_stations.contains(&organization) {
            let held_jobs = jobs.extract_if(.., |job| !job.slot.has_window_share()).collect();
            self.sequencer.handle_input(Input::WindowFull(organization, held_jobs), self.now);
        }
        if !jobs.is_empty() {
            let jobs = jobs.into_iter().map(|job| job.map_item(Outbound::Bare)).collect();
            let message = Message { route: Route { organization, class: Class::Content }, jobs };
            self.sequencer.handle_input(Input::Message(message, Vec::new()), self.now);
        }
        ReadyJobs::default()
    }

    fn end_barriers(&mut self, time: u64) {
        for cycle in take(&mut self.barriers) {
            self.send_input(Input::BarrierEnded { cycle, result: Ok(time) });
        }
    }

    fn end_proposal(&mut self, token: ProposalToken) {
        self.send_input(Input::ProposalEnded {
            token,
            apply_duration: Some(MILLISECOND),
            admission_time: Some(PROPOSAL_TIME),
        });
    }

    /// Applies every proposal, and answers its entries. Returns the number of entries in each.
    fn finish_proposals(&mut self) -> Vec<usize> {
        let mut entry_counts = Vec::new();
        for Draft { jobs, token, .. } in take(&mut self.drafts) {
            entry_counts.push(jobs.entries.len());
            self.end_proposal(token);
            self.refuse_jobs(jobs.entries);
            self.send_input(Input::ProposalAnswered { token, receipts: None });
        }
        entry_counts
    }

    fn refuse_jobs<Stage>(&mut self, jobs: impl IntoIterator<Item = Job<Stage>>) {
        let mut answers = Answers::default();
        for job in jobs {
            answers.refuse_copy(job.slot, reject!(Forbidden, "the verdict of the test"));
        }
        self.send_input(Input::Answers(answers));
    }

    fn take_reply_codes(&mut self) -> Vec<(u32, Vec<ErrorCode>)> {
        list_reply_codes(self.sequencer.take_replies())
    }
}

fn list_reply_codes(
    replies: impl IntoIterator<Item = (u32, Outcomes)>,
) -> Vec<(u32, Vec<ErrorCode>)> {
    let get_code = |outcome| match outcome {
        Outcome::Refused(rejection) | Outcome::Expired(rejection) | Outcome::Unknown(rejection) => {
            rejection.code
        }
        Outcome::Committed(_) => panic!("expected a rejection, not a receipt"),
    };
    let convert =
        |(reply, outcomes): (_, Outcomes)| (reply, outcomes.into_iter().map(get_code).collect());
    replies.into_iter().map(convert).collect()
}
