//! A member lies to a station's recovery. That waits for every organization, so it has its own federation.

use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use realmlog_client::{Client, EventQuery};
use realmlog_federation::wire::{PageRequest, Request, Response, RunWithBodies, encode_page};
use realmlog_protocol::{Commit, CommitRun, Hash, RealmId, Role};

use crate::cluster::{
    Arguments, Cluster, build_evidence_response, fetch_page, restore_backup, write_backup,
};
use crate::fixture::Fixture;
use crate::harness::Harness;

const POST_COUNT: usize = 4;

/// A false report of one realm. A request for a range always gets the station's commits.
#[derive(Clone, Copy, Debug)]
enum Lie {
    /// The valid twin.
    None,
    /// Lists a head beyond the log, and certifies each single commit itself.
    InventedHead,
    /// Shows the station's head, and certifies each earlier single commit itself.
    InventedAncestors,
    /// Like `InventedHead`, but its fork continues the restored log's second commit.
    InventedBranch,
}

/// What the mock lists and serves of one realm.
struct Report {
    lie: Lie,
    /// The station's page of each commit.
    pages: Vec<Vec<u8>>,
}

impl Report {
    fn get_listed_number(&self) -> u64 {
        let head_number = self.pages.len() as u64 - 1;
        match self.lie {
            Lie::None | Lie::InventedAncestors => head_number,
            Lie::InventedHead | Lie::InventedBranch => head_number + 2,
        }
    }

    fn build_page(&self, fixture: &Fixture, request: PageRequest) -> Vec<u8> {
        let PageRequest { realm, first_number, last_number, .. } = request;
        let is_genuine = first_number < last_number
            || match self.lie {
                Lie::None => true,
                Lie::InventedHead => false,
                Lie::InventedAncestors => first_number == self.get_listed_number(),
                Lie::InventedBranch => first_number <= 2,
            };
        if let Some(page) = self.pages.get(first_number as usize).filter(|_| is_genuine) {
            return page.clone();
        }
        let commit =
            Commit { timestamp: 0, state_digest: Hash::ZERO, handoff: None, entries: Vec::new() };
        let run =
            CommitRun { realm, first_number, previous_hash: Hash([1; 32]), commits: vec![commit] };
        let certified = fixture.station.certify_run(run);
        encode_page(&RunWithBodies { certified, bodies: Vec::new() })
    }
}

/// The recovery needs no override, and keeps every post that the honest member holds.
pub async fn check_false_forks_cost_recovery_no_commit(_: &Harness, seed: u64) -> Result<()> {
    let arguments =
        Arguments { binary: std::env::current_exe()?, is_control: false, options: Vec::new() };
    let cluster = Cluster::start(&arguments, &[(1, ""), (1, "")]).await?;
    let (owner, station) = (&cluster.persons[0], &cluster.organizations[0]);
    let mut realms = Vec::new();
    for lie in [Lie::None, Lie::InventedHead, Lie::InventedAncestors, Lie::InventedBranch] {
        let realm = owner.create_realm(&format!("{lie:?}"), station.id()).await?;
        let member = cluster.get_mock_member();
        owner.add_member(realm, realm.get_root_circle(), member, Role::Reader).await?;
        cluster.add_person(realm, 1).await?;
        realms.push((realm, lie));
    }
    write_backup(&cluster).await?;
    let (mut reports, mut posts) = (HashMap::<RealmId, Report>::default(), Vec::new());
    for (realm, lie) in realms {
        let (mut head_number, mut pages) = (0, Vec::new());
        for _ in 0..POST_COUNT {
            let receipt = owner.post_message(realm, realm.get_root_circle(), "confirmed").await?;
            posts.push((realm, lie, receipt.event_id));
            head_number = receipt.commit_number;
        }
        cluster.persons[1].wait_for_commit(realm, head_number).await?;
        for number in 0..=head_number {
            pages.push(fetch_page(&cluster, realm, number, number).await?);
        }
        reports.insert(realm, Report { lie, pages });
    }
    let fixture = Fixture::create(&cluster.mock, cluster.mock.id, &[], seed).await?;
    restore_backup(&cluster).await?;

    cluster.answer_requests(station.id(), move |request| {
        let response = match request {
            Request::MirroredHeads => Response::MirroredHeads(
                reports.iter().map(|(realm, it)| (*realm, it.get_listed_number())).collect(),
            ),
            Request::History(request) => match reports.get(&request.realm) {
                Some(report) => Response::History(report.build_page(&fixture, request)),
                None => Response::NotFound,
            },
            Request::Evidence(requests) => build_evidence_response(&fixture, &requests),
            Request::Bodies { cursors, .. } => Response::Bodies(vec![None; cursors.len()]),
            _ => Response::NotFound,
        };
        (Duration::ZERO, response)
    });
    let config = cluster.format_config(0);
    let command = format!("station recover key.json --members key.json.members --wait 60 {config}");
    cluster.require_command(&command).await?;

    let client = Client::new(station.connect()?, owner.credential());
    for (realm, lie, event_id) in posts {
        let page = client.collect_events(realm, &EventQuery::default(), usize::MAX).await?;
        ensure!(
            page.events.iter().any(|event| event.event_id == event_id),
            "the recovery has lost event {event_id} of the realm with the lie {lie:?}"
        );
    }
    Ok(())
}
