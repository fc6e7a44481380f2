//! Builds small valid histories for tests to alter.

use realmlog_protocol::{
    Action, AgentId, Basis, CircleId, Cursor, ErrorCode, EventId, Genesis, GrantId, Hash, Identity,
    MessageReference, OrganizationId, PersonId, RealmId, Role, Scope,
};

use crate::history::*;

// Each of these is a person, a grant, an organization and that organization's only node.
pub const OWNER: usize = 0;
pub const MEMBER: usize = 1;
pub const OUTSIDER: usize = 2;

pub const REALM: RealmId = RealmId(create_hash(0));
pub const ROOT_CIRCLE: CircleId = CircleId(create_hash(0));
pub const CHILD_CIRCLE: CircleId = CircleId(create_hash(2));
/// The commit number of the member's post in the initial log.
pub const POST: usize = 3;

pub const fn create_hash(value: usize) -> Hash {
    Hash([value as u8 + 1; 32])
}

pub fn get_identity(person: usize) -> Identity {
    Identity {
        organization: OrganizationId(create_hash(person)),
        person: PersonId(create_hash(person)),
    }
}

pub fn get_grant(person: usize) -> GrantId {
    GrantId(create_hash(person))
}

pub fn get_basis(number: usize) -> Basis {
    Basis { commit_number: number as u64, state_digest: create_hash(number) }
}

pub fn create_receipt(number: usize) -> ReceiptSummary {
    ReceiptSummary {
        cursor: Cursor { commit_number: number as u64, entry_index: 0 },
        commit_hash: create_hash(number + 1),
        previous_hash: create_hash(number),
        state_digest: create_hash(number),
        is_valid: true,
        station: Some(get_identity(OWNER).organization),
    }
}

/// Builds a history of one realm with one event per commit. Each step takes later times.
#[derive(Default)]
pub struct HistoryBuilder {
    pub records: Vec<Record>,
    pub log: Vec<ReadEvent>,
    event_count: usize,
    pub time: Time,
}

impl HistoryBuilder {
    /// The member is a writer of the root circle. Only the owner is in the child circle.
    pub fn new() -> Self {
        let mut history = Self::default();
        let persons = [OWNER, MEMBER, OUTSIDER];
        let nodes = persons.map(|node| (format!("node-{node}"), get_identity(node).organization));
        history.records.push(Record::Start { unix_time_ms: 0, nodes: nodes.to_vec() });
        for person in persons {
            let (id, interval) = (get_grant(person), history.advance_time());
            let grant = IssuedGrant {
                id,
                person: get_identity(person),
                agent: AgentId::ZERO,
                expires_at: None,
                chain: vec![(id, Scope::ANY)],
                interval,
            };
            history.records.push(Record::Grant(grant));
        }
        let owner = get_identity(OWNER);
        let genesis =
            Genesis { station: owner.organization, owner, rules_version: 1, predecessor: None };
        history.commit_action(OWNER, CircleId::ZERO, Action::RealmCreate(Box::new(genesis)));
        history.add_member(ROOT_CIRCLE);
        history.commit_action(OWNER, ROOT_CIRCLE, Action::CircleCreate);
        history.commit_action(MEMBER, ROOT_CIRCLE, Action::MessagePost);
        let organizations = vec![owner.organization, get_identity(MEMBER).organization];
        history.records.push(Record::Realm { realm: REALM, organizations, time: history.time });
        history
    }

    pub fn advance_time(&mut self) -> Interval {
        self.time += 3;
        Interval { start: self.time - 2, end: self.time - 1 }
    }

    pub fn sign_event(&mut self, signer: usize, circle: CircleId, action: Action) -> SentEvent {
        self.event_count += 1;
        SentEvent {
            id: EventId(create_hash(self.event_count - 1)),
            realm: REALM,
            circle,
            grant: get_grant(signer),
            basis: get_basis(self.log.len().saturating_sub(1)),
            not_after: None,
            transaction: None,
            action,
            content_checksum: Some(1),
            serial_number: Some(self.event_count as u64 - 1),
            signed_at: self.advance_time().start,
        }
    }

    pub fn sign_post(&mut self) -> SentEvent {
        self.sign_event(MEMBER, ROOT_CIRCLE, Action::MessagePost)
    }

    pub fn append_event(&mut self, event: SentEvent, answer: Answer) {
        let (id, cursor) = (event.id, create_receipt(self.log.len()).cursor);
        self.log.push(ReadEvent { cursor, id, timestamp: 10, body: ReadBody::Content(1) });
        self.records.push(Record::Event(event));
        self.add_request(vec![(id, answer)]);
    }

    pub fn commit_event(&mut self, event: SentEvent) {
        self.append_event(event, Answer::Committed(create_receipt(self.log.len())));
    }

    pub fn commit_action(&mut self, signer: usize, circle: CircleId, action: Action) {
        let event = self.sign_event(signer, circle, action);
        self.commit_event(event);
    }

    /// Signs a post of the member, runs `step`, and then commits the post.
    pub fn commit_post_after(&mut self, step: impl FnOnce(&mut Self, &mut SentEvent)) {
        let mut post = self.sign_post();
        step(self, &mut post);
        self.commit_event(post);
    }

    pub fn append_post(&mut self, answer: Answer) {
        let post = self.sign_post();
        self.append_event(post, answer);
    }

    pub fn add_member(&mut self, circle: CircleId) {
        self.commit_action(
            OWNER,
            circle,
            Action::MemberAdd { member: get_identity(MEMBER), role: Role::Writer },
        );
    }

    pub fn remove_member(&mut self) {
        self.commit_action(
            OWNER,
            ROOT_CIRCLE,
            Action::MemberRemove { member: get_identity(MEMBER) },
        );
    }

    pub fn add_request(&mut self, answers: Vec<(EventId, Answer)>) {
        let interval = self.advance_time();
        self.records.push(Record::Request(Request { node: MEMBER, interval, answers }));
    }

    pub fn retry_post(&mut self, answer: Answer) {
        self.add_request(vec![(self.log[POST].id, answer)]);
    }

    pub fn retry_with_receipt(&mut self, alter: fn(&mut ReceiptSummary)) {
        let mut receipt = create_receipt(POST);
        alter(&mut receipt);
        self.retry_post(Answer::Committed(receipt));
    }

    pub fn revoke_grant(&mut self, person: usize) {
        let interval = self.advance_time();
        self.records.push(Record::Revocation {
            grant: get_grant(person),
            interval,
            is_committed: true,
        });
    }

    /// Makes the outsider's grant, with `scope`, an ancestor of the member's.
    pub fn add_ancestor(&mut self, scope: Scope) {
        let Record::Grant(grant) = &mut self.records[1 + MEMBER] else { unreachable!() };
        grant.chain.insert(0, (get_grant(OUTSIDER), scope));
    }

    /// Adds the member's page of the initial log, after `alter` has changed it.
    pub fn add_read(&mut self, alter: impl FnOnce(&mut Read, &[ReadEvent])) {
        let mut read = Read {
            node: MEMBER,
            grant: get_grant(MEMBER),
            realm: REALM,
            interval: self.advance_time(),
            after: None,
            min_commit: Some(POST as u64),
            head: Some(get_basis(self.log.len() - 1)),
            through: Some(self.log[POST].cursor),
            events: [0, 1, POST].map(|number| self.log[number]).to_vec(),
            records: None,
            filter: Default::default(),
            skipped_count: None,
            continuation: None,
        };
        alter(&mut read, &self.log);
        self.records.push(Record::Read(read));
    }

    /// Makes the member's grant expire one second after the start.
    pub fn set_expiry(&mut self) {
        let Record::Grant(grant) = &mut self.records[1 + MEMBER] else { unreachable!() };
        grant.expires_at = Some(1_000);
    }

    pub fn get_message(&self) -> MessageReference {
        MessageReference { author: get_identity(MEMBER), post: self.log[POST].id }
    }

    pub fn redact_post(&mut self) {
        self.commit_action(MEMBER, ROOT_CIRCLE, Action::MessageRedact(self.get_message()));
    }

    pub fn add_retention(&mut self, duration: Time) {
        let organization = get_identity(MEMBER).organization;
        self.records.push(Record::Retention { organization, duration });
    }

    /// After `delay`, the member's node holds the body of commit `number`, with 80 s for an erasure.
    pub fn add_stored_body(&mut self, delay: Time, number: usize) {
        self.records.push(Record::BodiesOnDisk {
            node: MEMBER,
            time: self.time + delay,
            max_erasure_time: 80 * SECOND,
            serial_numbers: vec![number as u64],
        });
    }

    pub fn add_live_grants(&mut self, grants: Vec<GrantId>) {
        self.records.push(Record::LiveGrants { node: MEMBER, time: self.time, grants });
    }

    pub fn add_read_refusal(&mut self, code: ErrorCode) {
        let (node, grant, interval) = (MEMBER, get_grant(MEMBER), self.advance_time());
        self.records.push(Record::ReadRefusal { node, grant, realm: REALM, interval, code });
    }

    pub fn add_applied_commit(&mut self, commit: Basis, entry_count: u32) {
        let (commits, time) = (vec![(REALM, commit, entry_count)], Some(self.time));
        self.records.push(Record::Applied { node: OWNER, commits, time });
    }

    /// Heals, and `delay` later has both members' nodes report commit `number`.
    pub fn add_catch_up(&mut self, delay: Time, number: usize) {
        self.records.push(Record::Healed { time: self.time });
        self.time += delay;
        for node in [OWNER, MEMBER] {
            let interval = self.advance_time();
            self.records.push(Record::Heads {
                node,
                interval,
                heads: vec![(REALM, get_basis(number))],
            });
        }
    }

    pub fn add_outage(&mut self, person: usize, step: fn(&mut Self)) {
        let (organization, start) = (get_identity(person).organization, self.time);
        step(self);
        self.records.push(Record::MajorityLost {
            organization,
            interval: Interval { start, end: self.time },
        });
    }

    pub fn build_records(mut self) -> Vec<Record> {
        self.records.push(Record::FinalLog { realm: REALM, events: self.log });
        self.records
    }
}
