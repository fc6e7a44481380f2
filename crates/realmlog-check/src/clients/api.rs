//! Single requests to single nodes, each of which adds its result to the history.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::{
    BodyStatus, Client, ClientError, Connection, ConnectionOptions, Content, Credential,
    EventOrder, EventPage, EventQuery, EventView, GrantRequest, RecordView, SubscriptionItem,
};
use realmlog_protocol::{
    Action, Basis, Body, CircleId, Cursor, ErrorCode, Event, Generation, GrantId, GrantKind,
    Idempotency, Outcome, RealmId, Receipt, Scope, Signable, SigningKey, Submission, Timestamp,
    link_transaction,
};
use realmlog_testkit::{LocalFederation, Node, Organization};
use tokio::time::{Instant, timeout_at};

use crate::history::{
    Answer, IssuedGrant, NodeIndex, Read, ReadBody, ReadEvent, ReadFilter, ReadRecord,
    ReceiptSummary, Record, Recorder, Request, SentEvent,
};

/// An event before it is signed.
#[derive(Clone)]
pub struct EventDraft {
    pub realm: RealmId,
    pub circle: CircleId,
    pub basis: Basis,
    pub not_after: Option<Timestamp>,
    pub action: Action,
    pub body: Option<Vec<u8>>,
    /// The checksum of the part of `body` that readers get as content.
    pub content_checksum: Option<u32>,
    /// The number in the body of a post or edit.
    pub serial_number: Option<u64>,
}

impl EventDraft {
    pub fn new(realm: RealmId, circle: CircleId, basis: Basis, action: Action) -> Self {
        Self {
            realm,
            circle,
            basis,
            not_after: None,
            action,
            body: None,
            content_checksum: None,
            serial_number: None,
        }
    }

    /// Takes the body out of the draft.
    fn build_event(&mut self, signer: &Credential) -> (Event, Option<Body>) {
        let body = self.body.take().map(Body::new);
        let event = Event {
            realm: self.realm,
            circle: self.circle,
            evidence_id: signer.evidence_id(),
            basis: self.basis,
            nonce: rand::random(),
            not_after: self.not_after,
            transaction: None,
            action: self.action.clone(),
            body: body.as_ref().map(Body::compute_digest),
        };
        (event, body)
    }

    pub fn with_body(self, body: Vec<u8>, content: &[u8]) -> Self {
        Self { body: Some(body), content_checksum: Some(crc32fast::hash(content)), ..self }
    }
}

pub struct RecordedApi {
    pub recorder: Recorder,
    pub organizations: Vec<Arc<Organization>>,
    /// The nodes of all organizations, in order.
    pub nodes: Vec<Arc<Node>>,
    /// One connection per node, without retries or failover.
    connections: Vec<Connection>,
    /// The generation in the last head that each node has served.
    generations: Mutex<HashMap<(NodeIndex, RealmId), Generation>>,
}

impl RecordedApi {
    pub fn new(federation: &LocalFederation) -> Result<Self> {
        let organizations = federation.list_organizations();
        let (mut nodes, mut connections) = (Vec::new(), Vec::new());
        for organization in &organizations {
            for node in organization.nodes() {
                nodes.push(node.clone());
                connections.push(Connection::new(ConnectionOptions {
                    endpoints: vec![node.client_url().to_owned()],
                    retry_timeout: Duration::ZERO,
                    ..organization.get_connection_options()
                })?);
            }
        }
        let names = nodes.iter().map(|node| (node.to_string(), node.id().organization)).collect();
        let (recorder, generations) = (Recorder::new(names), Mutex::default());
        Ok(Self { recorder, organizations, nodes, connections, generations })
    }

    pub fn list_node_indexes(&self, organization: usize) -> Range<NodeIndex> {
        let first = self.organizations[..organization].iter().map(|item| item.nodes().len()).sum();
        first..first + self.organizations[organization].nodes().len()
    }

    /// Lists every node with the index of its organization.
    pub fn list_nodes(&self) -> impl Iterator<Item = (usize, NodeIndex)> {
        (0..self.organizations.len()).flat_map(|organization| {
            self.list_node_indexes(organization).map(move |node| (organization, node))
        })
    }

    pub fn find_node_index(&self, node: &Node) -> Result<NodeIndex> {
        let index = self.nodes.iter().position(|other| other.id() == node.id());
        index.with_context(|| format!("node {node} is not in the federation"))
    }

    pub fn get_organization_index(&self, credential: &Credential) -> usize {
        let id = credential.organization_id();
        let index = self.organizations.iter().position(|organization| organization.id() == id);
        index.expect("every credential was issued in this federation")
    }

    /// Returns a client whose requests are not recorded.
    pub fn create_client(&self, node: NodeIndex, credential: &Credential) -> Client {
        Client::new(self.connections[node].clone(), credential.clone())
    }

    pub fn sign_event(&self, signer: &Credential, mut draft: EventDraft) -> Submission {
        let (event, body) = draft.build_event(signer);
        self.sign_built_event(signer, event, body, &draft)
    }

    /// Signs `drafts`, which share their basis and `not_after`, as one transaction.
    pub fn sign_transaction(
        &self,
        signer: &Credential,
        mut drafts: Vec<EventDraft>,
        idempotency: Option<Idempotency>,
    ) -> Vec<Submission> {
        let (mut events, bodies): (Vec<_>, Vec<_>) =
            drafts.iter_mut().map(|draft| draft.build_event(signer)).unzip();
        link_transaction(&mut events, idempotency);
        let sign = |((event, body), draft)| self.sign_built_event(signer, event, body, draft);
        events.into_iter().zip(bodies).zip(&drafts).map(sign).collect()
    }

    fn sign_built_event(
        &self,
        signer: &Credential,
        event: Event,
        body: Option<Body>,
        draft: &EventDraft,
    ) -> Submission {
        let id = event.compute_id();
        self.recorder.add_record(Record::Event(SentEvent {
            id,
            realm: event.get_target_realm(id),
            circle: event.circle,
            grant: signer.grant_id(),
            basis: event.basis,
            not_after: event.not_after,
            transaction: event.transaction.as_deref().copied(),
            action: event.action.clone(),
            content_checksum: draft.content_checksum,
            serial_number: draft.serial_number,
            signed_at: self.recorder.get_time(),
        }));
        Submission { event: event.sign(signer.key()), body }
    }

    pub async fn submit_events(&self, node: NodeIndex, submissions: &[Submission]) -> Vec<Answer> {
        let start = self.recorder.get_time();
        let result = self.connections[node].submit_once(submissions).await;
        let interval = self.recorder.get_interval_since(start);
        let outcomes = result.unwrap_or_else(|error| {
            vec![Outcome::Unknown(error.to_rejection()); submissions.len()]
        });
        let mut answers = Vec::new();
        for (submission, outcome) in submissions.iter().zip(outcomes) {
            answers.push(match outcome {
                Outcome::Committed(receipt) => {
                    Answer::Committed(self.verify_receipt(node, &submission.event, &receipt).await)
                }
                Outcome::Refused(reason) => Answer::Refused(reason.code, reason.message),
                Outcome::Expired(_) => Answer::Expired,
                Outcome::Unknown(reason) => Answer::Unknown(reason.code, reason.message),
            });
        }
        let ids = submissions.iter().map(|submission| submission.event.compute_id());
        let request = Request { node, interval, answers: ids.zip(answers.clone()).collect() };
        self.recorder.add_record(Record::Request(request));
        answers
    }

    async fn verify_receipt(
        &self,
        node: NodeIndex,
        event: &Event,
        receipt: &Receipt,
    ) -> ReceiptSummary {
        let (id, header) = (event.compute_id(), receipt.header);
        let commit_hash = header.compute_hash();
        let station =
            self.connections[node].verify_certificate(commit_hash, &receipt.certificate).await;
        ReceiptSummary {
            cursor: receipt.get_cursor(),
            commit_hash,
            previous_hash: header.previous_hash,
            state_digest: header.state_digest,
            is_valid: header.realm == event.get_target_realm(id)
                && receipt.includes_event(&id)
                && !matches!(station, Err(ClientError::InvalidResponse(_))),
            station: station.ok(),
        }
    }

    /// Issues a person's grant if `issuer` is an administrator, and otherwise an agent's.
    pub async fn issue_grant(
        &self,
        node: NodeIndex,
        issuer: &Credential,
        scope: Scope,
        lifetime: Option<Duration>,
    ) -> Result<Credential> {
        let is_administrator = issuer.grant().kind == GrantKind::Administrator;
        let kind = if is_administrator { GrantKind::Person } else { GrantKind::Agent };
        let (key, start) = (SigningKey::generate(), self.recorder.get_time());
        let mut request =
            GrantRequest::new(kind, format!("signer-{start}"), key.public_key()).with_scope(scope);
        if let Some(lifetime) = lifetime {
            request = request.with_lifetime(lifetime);
        }
        let credential = self.create_client(node, issuer).issue_credential(key, request).await?;
        let links = credential
            .bundle()
            .list_grants()
            .filter(|grant| grant.kind != GrantKind::Administrator);
        self.recorder.add_record(Record::Grant(IssuedGrant {
            id: credential.grant_id(),
            person: credential.identity(),
            agent: credential.grant().agent,
            expires_at: credential.bundle().list_grants().filter_map(|link| link.expires_at).min(),
            chain: links.map(|grant| (grant.compute_id(), grant.scope.clone())).collect(),
            interval: self.recorder.get_interval_since(start),
        }));
        Ok(credential)
    }

    /// Returns the length of the revocation log after the revocation.
    pub async fn revoke_grant(
        &self,
        node: NodeIndex,
        revoker: &Credential,
        grant: GrantId,
    ) -> Result<u64> {
        let start = self.recorder.get_time();
        // The revocation can commit although the caller has dropped this future.
        self.recorder.add_record(Record::Revocation {
            grant,
            interval: self.recorder.get_interval_since(start),
            is_committed: false,
        });
        let result = self.create_client(node, revoker).revoke_grant(grant).await;
        let revocation_count = result?.revocation_count;
        let interval = self.recorder.get_interval_since(start);
        self.recorder.add_record(Record::Revocation { grant, interval, is_committed: true });
        Ok(revocation_count)
    }

    /// Returns the number of other stations that have stored the revocation of `grant`.
    pub async fn deliver_revocation(
        &self,
        node: NodeIndex,
        caller: &Credential,
        grant: GrantId,
        revocation_count: u64,
    ) -> Result<usize> {
        let stations =
            self.create_client(node, caller).wait_for_revocation(revocation_count).await?.stored;
        let (station_count, time) = (stations.len(), self.recorder.get_time());
        self.recorder.add_record(Record::RevocationStored { grant, stations, time });
        Ok(station_count)
    }

    pub fn get_generation(&self, node: NodeIndex, realm: RealmId) -> Generation {
        self.generations.lock().get(&(node, realm)).copied().unwrap_or_default()
    }

    /// Converts the positions in `query` to tokens, and learns a new generation from a refusal.
    pub async fn read_page(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<EventPage> {
        let generation = self.get_generation(node, realm);
        let encode_commit = |number| match Generation::has_offset(number) {
            true => number,
            false => generation.encode_commit(number),
        };
        let encode_cursor = |cursor: Cursor| Cursor {
            commit_number: encode_commit(cursor.commit_number),
            ..cursor
        };
        let query = EventQuery {
            after: query.after.map(encode_cursor),
            before: query.before.map(encode_cursor),
            min_commit: query.min_commit.map(encode_commit),
            ..query
        };
        let result = self.read_page_by_tokens(node, reader, realm, query).await;
        let error = result.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>());
        if error.is_some_and(|error| error.code() == ErrorCode::InvalidCursor)
            && let Ok(head) = self.create_client(node, reader).get_head(realm).await
        {
            self.generations.lock().insert((node, realm), head.generation);
        }
        result
    }

    pub async fn read_page_by_tokens(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<EventPage> {
        let read = self.start_read(node, reader, realm, query);
        let page = self.create_client(node, reader).list_events(realm, &query).await;
        let page = page.inspect_err(|error| self.record_refusal(&read, error))?;
        let generation = page.head.generation;
        self.generations.lock().insert((node, realm), generation);
        let mut events = Vec::from_iter(page.events.iter().map(summarize_event));
        let (mut after, mut through) = (query.after, Some(page.cursor));
        if query.order == EventOrder::Newest {
            let find_previous = |token: Cursor| {
                let version = generation.decode_cursor(token).unwrap_or(token).to_record_version();
                let previous = version.checked_sub(1).map(Cursor::from_record_version);
                previous.map(|position| generation.encode_cursor(position))
            };
            events.reverse();
            after = find_previous(page.cursor);
            through = query.before.map_or(Some(page.head.get_cursor()), find_previous);
        }
        self.finish_read(Read {
            head: Some(page.head.get_basis()),
            after,
            through,
            events,
            skipped_count: Some(page.skipped_count),
            continuation: page.has_more.then_some(query.order),
            ..read
        });
        Ok(page)
    }

    /// Lists all records of `circle`, which fit one page.
    pub async fn read_records(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: RealmId,
        circle: CircleId,
    ) -> Result<Vec<ReadRecord>> {
        let read = self.start_read(node, reader, realm, EventQuery::default());
        let page = self.create_client(node, reader).list_records(realm, circle, "").await;
        let page = page.inspect_err(|error| self.record_refusal(&read, error))?;
        let records: Vec<_> = page.records.iter().map(summarize_record).collect();
        let head = Some(page.head.get_basis());
        self.finish_read(Read { head, records: Some((circle, records.clone())), ..read });
        Ok(records)
    }

    /// Subscribes for `duration` or until the stream fails. Returns the cursor to resume from.
    pub async fn follow_subscription(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: RealmId,
        after: Option<Cursor>,
        duration: Duration,
    ) -> Option<Cursor> {
        let (query, deadline) =
            (EventQuery { after, ..EventQuery::default() }, Instant::now() + duration);
        let (mut read, mut has_message) = (self.start_read(node, reader, realm, query), false);
        let mut subscription = self.create_client(node, reader).subscribe(realm, query);
        while let Ok(Ok(item)) = timeout_at(deadline, subscription.next_item()).await {
            has_message = true;
            if let SubscriptionItem::Event(event) = item {
                read.events.push(summarize_event(&event));
            }
        }
        if has_message {
            self.finish_read(Read { through: subscription.get_cursor(), ..read });
        }
        subscription.get_cursor()
    }

    fn start_read(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: RealmId,
        query: EventQuery,
    ) -> Read {
        Read {
            node,
            grant: reader.grant_id(),
            realm,
            interval: self.recorder.get_interval_since(self.recorder.get_time()),
            after: query.after,
            min_commit: query.min_commit,
            head: None,
            through: None,
            events: Vec::new(),
            records: None,
            filter: ReadFilter {
                circle: query.circle,
                author: query.author,
                action: query.action,
                since: query.since,
                until: query.until,
            },
            skipped_count: None,
            continuation: None,
        }
    }

    fn record_refusal(
        &self,
        &Read { node, grant, realm, interval, .. }: &Read,
        error: &ClientError,
    ) {
        let (interval, code) = (self.recorder.get_interval_since(interval.start), error.code());
        if !code.is_retryable() {
            self.recorder.add_record(Record::ReadRefusal { node, grant, realm, interval, code });
        }
    }

    fn finish_read(&self, mut read: Read) {
        read.interval.end = self.recorder.get_time();
        self.recorder.add_record(Record::Read(read));
    }
}

fn compute_checksum(content: Option<&Content>) -> Option<u32> {
    content.map(|content| crc32fast::hash(&content.0))
}

pub fn summarize_event(event: &EventView) -> ReadEvent {
    let body = match (compute_checksum(event.content.as_ref()), event.body_status) {
        (Some(checksum), _) => ReadBody::Content(checksum),
        (None, BodyStatus::None) => ReadBody::None,
        (None, BodyStatus::Unavailable) => ReadBody::InTransit,
        (None, BodyStatus::Gone) => ReadBody::Gone,
        (None, BodyStatus::Redacted) => ReadBody::Redacted,
        (None, BodyStatus::Available | BodyStatus::Malformed) => ReadBody::Malformed,
    };
    ReadEvent { cursor: event.cursor, id: event.event_id, timestamp: event.timestamp, body }
}

fn summarize_record(record: &RecordView) -> ReadRecord {
    let RecordView { hashed_key: key, version, hold, .. } = *record;
    ReadRecord { key, version, hold, value_checksum: compute_checksum(record.value.as_ref()) }
}
