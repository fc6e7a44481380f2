//! `realmlog demo`: the main job on three organizations of three node processes, with every
//! answer checked.
//!
//! `alpha` orders the realm. An agent of `beta` posts into a nested circle, so its events are
//! admitted by `beta`, committed by `alpha`, and verified by `gamma`, which is outside the circle.

mod input;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use realmlog_client::{Client, ClientError, Draft, EventQuery, EventView};
use realmlog_crypto::sha256;
use realmlog_protocol::{
    Action, CircleId, Cursor, ErrorCode, EventId, Hash, Permission, RealmId, Role, Scope, Selection,
};
use realmlog_testkit::{FederationOptions, LocalFederation, retry_until_ok};
use serde::Serialize;

const AGENT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// Post each non-empty line of this file instead of sample lines
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    node_process_count: usize,
    input_event_count: usize,
    /// Of the bodies as `alpha` returns them, each followed by a newline.
    output_sha256: Hash,
    state_digests: Vec<Hash>,
    revoked_event_refused: bool,
    /// The bodies that `gamma`'s nodes do not hold.
    withheld_body_count: u64,
    /// From killing the station's leader to the next commit.
    failover_seconds: f64,
}

struct Demo {
    json: bool,
    federation: LocalFederation,
    /// Alice of `alpha`, Bob of `beta` and Carol of `gamma`.
    persons: [Client; 3],
    /// Alice's and Bob's.
    agents: [Client; 2],
    realm: RealmId,
    circle: CircleId,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let lines = input::read_lines(arguments.input.as_deref())?;
    let demo = Demo::set_up(json).await?;

    let (first_half, second_half) = lines.split_at(lines.len() / 2);
    let mut positions = demo.post_lines(first_half).await?;
    let leader = demo.federation.organization(0).wait_for_leader().await?;
    leader.kill()?;
    let failover_seconds = demo.post_announcement().await?.as_secs_f64();
    demo.print_step(&format!(
        "Killed {leader}, the station's leader. The next commit came {failover_seconds:.2} s later."
    ));
    positions.extend(demo.post_lines(second_half).await?);
    leader.start()?;
    leader.wait_until_ready().await?;

    let output_sha256 = demo.verify_output(&lines, &positions).await?;
    let revoked_event_refused = demo.post_after_revocation().await?;
    let state_digests = demo.compare_digests().await?;
    let withheld_body_count = demo.verify_confidentiality(lines.len()).await?;
    let nodes = demo.federation.list_local_nodes();
    let report = Report {
        node_process_count: nodes.iter().filter(|node| node.is_running()).count(),
        input_event_count: positions.len(),
        output_sha256,
        state_digests,
        revoked_event_refused,
        withheld_body_count,
        failover_seconds,
    };
    if json {
        println!("{}", serde_json::to_string(&report)?);
    }
    ensure!(revoked_event_refused, "the revoked agent's event was committed");
    ensure!(report.node_process_count == nodes.len(), "a node process exited");
    demo.print_step(
        "Every check passed. `realmlog dev up` starts a federation that keeps running.",
    );
    Ok(())
}

fn print_step(json: bool, text: &str) {
    if json { eprintln!("{text}") } else { println!("{text}") }
}

impl Demo {
    async fn set_up(json: bool) -> Result<Self> {
        let options = FederationOptions {
            fault_injection: false,
            ..FederationOptions::new(std::env::current_exe()?)
        };
        let federation = LocalFederation::start(options, 3, 3).await?;
        print_step(json, "Started alpha, beta and gamma, each with 3 node processes.");

        let [alpha, beta, gamma] = std::array::from_fn(|index| federation.organization(index));
        let (alice, bob, carol) = tokio::try_join!(
            alpha.enroll_person("alice"),
            beta.enroll_person("bob"),
            gamma.enroll_person("carol")
        )?;
        print_step(json, "Granted root -> administrator -> alice@alpha, bob@beta and carol@gamma.");

        let realm = alice.create_realm("supply-chain", alpha.id()).await?;
        let mut circle = realm.get_root_circle();
        alice.add_member(realm, circle, carol.credential().identity(), Role::Reader).await?;
        let bob_identity = bob.credential().identity();
        let mut last_change = alice.add_member(realm, circle, bob_identity, Role::Writer).await?;
        for name in ["logistics", "shipments"] {
            circle = alice.create_circle(realm, circle, name).await?;
            last_change = alice.add_member(realm, circle, bob_identity, Role::Writer).await?;
        }
        bob.wait_for_commit(realm, last_change.commit_number).await?;
        print_step(
            json,
            "Created the realm supply-chain at alpha's station, with all three as members.",
        );
        print_step(json, "Created its nested circle logistics/shipments for alice and bob only.");

        let agents = [create_agent(&alice, realm).await?, create_agent(&bob, realm).await?];
        print_step(
            json,
            "alice and bob each granted an agent key the right to post in this realm.",
        );
        Ok(Self { json, federation, persons: [alice, bob, carol], agents, realm, circle })
    }

    fn print_step(&self, text: &str) {
        print_step(self.json, text);
    }

    /// Posts `lines` as Bob's agent and returns the id and position from each verified receipt.
    async fn post_lines(&self, lines: &[Bytes]) -> Result<Vec<(EventId, Cursor)>> {
        let started_at = Instant::now();
        let mut positions = Vec::with_capacity(lines.len());
        for batch in input::split_batches(lines) {
            let drafts =
                batch.iter().map(|line| Draft::new(self.circle, Action::MessagePost, line.clone()));
            for result in self.agents[1].send_all(self.realm, drafts.collect()).await? {
                positions
                    .push(result.map(|committed| (committed.event_id, committed.get_cursor()))?);
            }
        }
        self.print_step(&format!(
            "bob's agent posted {} lines to the circle in {:.2} s: beta admitted, alpha committed.",
            positions.len(),
            started_at.elapsed().as_secs_f64()
        ));
        Ok(positions)
    }

    /// Posts to the whole realm as Alice's agent and returns how long that took.
    async fn post_announcement(&self) -> Result<Duration> {
        let started_at = Instant::now();
        self.agents[0].post_message(self.realm, self.realm.get_root_circle(), "halfway").await?;
        Ok(started_at.elapsed())
    }

    async fn verify_output(
        &self,
        lines: &[Bytes],
        positions: &[(EventId, Cursor)],
    ) -> Result<Hash> {
        let mut posts = self.read_posts(&self.persons[0]).await?;
        posts.retain(|post| post.circle == self.circle);
        ensure!(
            posts.len() == lines.len(),
            "read {} events; expected {}",
            posts.len(),
            lines.len()
        );
        let mut output = Vec::new();
        for ((post, line), position) in posts.into_iter().zip(lines).zip(positions) {
            let event_id = post.event_id;
            ensure!((event_id, post.cursor) == *position, "event {event_id} is out of order");
            let body = post.content.with_context(|| format!("event {event_id} has no body"))?.0;
            ensure!(body == line, "the body of event {event_id} differs from its input line");
            output.extend_from_slice(&body);
            output.push(b'\n');
        }
        self.print_step(&format!(
            "alice read all {} lines back at alpha, byte for byte and in order.",
            lines.len()
        ));
        Ok(sha256(&output))
    }

    /// Reads every `message.post` that `reader` may see, through the station's current head.
    async fn read_posts(&self, reader: &Client) -> Result<Vec<EventView>> {
        let min_commit = Some(self.persons[0].get_head(self.realm).await?.commit_number);
        let mut query = EventQuery { min_commit, limit: Some(1000), ..EventQuery::default() };
        let mut posts = Vec::new();
        loop {
            let page = reader.list_events(self.realm, &query).await?;
            posts.extend(
                page.events.into_iter().filter(|event| event.action == Action::MessagePost),
            );
            if !page.has_more {
                return Ok(posts);
            }
            query.after = Some(page.cursor);
        }
    }

    /// Revokes Bob's agent and returns whether its next event is refused for that reason.
    async fn post_after_revocation(&self) -> Result<bool> {
        // The agent needs a current basis to sign with, and cannot read one once it is revoked.
        self.agents[1].get_head(self.realm).await?;
        self.persons[1].revoke_grant(self.agents[1].credential().grant_id()).await?;
        match self.agents[1].post_message(self.realm, self.circle, "one more line").await {
            Err(ClientError::Refused(reason)) if reason.code == ErrorCode::GrantRevoked => {
                self.print_step(&format!(
                    "bob revoked his agent. Its next event was refused:\n  {reason}"
                ));
                Ok(true)
            }
            result => Ok(result.map(|_| false)?),
        }
    }

    /// Waits until all nodes have the station's head, and returns each organization's digest.
    async fn compare_digests(&self) -> Result<Vec<Hash>> {
        let expected = self.persons[0].get_head(self.realm).await?;
        for node in self.federation.list_local_nodes() {
            let digest = retry_until_ok(CONVERGENCE_TIMEOUT, || async {
                let head = node.operator().get_head(self.realm).await?;
                let head = head.filter(|head| head.commit_number == expected.commit_number);
                Ok(head
                    .with_context(|| format!("{node} is not at commit {}", expected.commit_number))?
                    .state_digest)
            });
            ensure!(digest.await? == expected.state_digest, "{node} computed another state digest");
        }
        self.print_step(&format!(
            "Every node computed the same state digest at commit {}:",
            expected.commit_number
        ));
        let mut digests = Vec::new();
        for (organization, person) in self.federation.list_organizations().iter().zip(&self.persons)
        {
            let digest = person.get_head(self.realm).await?.state_digest;
            self.print_step(&format!("  {:6} {digest}", organization.name()));
            digests.push(digest);
        }
        Ok(digests)
    }

    /// Checks that `gamma` has the realm-wide post but none of the circle's bodies.
    async fn verify_confidentiality(&self, line_count: usize) -> Result<u64> {
        let posts = self.read_posts(&self.persons[2]).await?;
        let visible_count = posts.iter().filter(|post| post.content.is_some()).count();
        ensure!(visible_count == 1, "carol can read {visible_count} posts; expected 1");
        // The two circles' names are bodies too.
        let expected_count = line_count as u64 + 2;
        for node in self.federation.organization(2).nodes() {
            let count = node.operator().count_bodies(self.realm).await?.unavailable;
            ensure!(
                count == expected_count,
                "{node} lacks {count} bodies; expected {expected_count}"
            );
        }
        self.print_step(&format!(
            "gamma verified every event, yet holds none of the circles' {expected_count} bodies."
        ));
        Ok(expected_count)
    }
}

async fn create_agent(person: &Client, realm: RealmId) -> Result<Client> {
    let scope = Scope {
        realms: Selection::Only(vec![realm]),
        actions: Selection::Only(vec![Permission::MessagePost, Permission::Read]),
        ..Scope::ANY
    };
    Ok(Client::new(
        person.connection().clone(),
        person.delegate("agent", scope, AGENT_LIFETIME).await?,
    ))
}
