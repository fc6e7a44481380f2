//! `bench isolation`: what one heavy operation, or many stalled clients, cost everybody else.

mod operations;
mod probe;
mod stalled_clients;

use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use clap::ValueEnum;
use realmlog_client::Client;
use realmlog_protocol::{RealmId, Role};
use realmlog_testkit::{FederationOptions, LocalFederation, OrganizationSpec};
use serde::Serialize;

use self::probe::{Measurement, Probe};

/// The arguments of `bench isolation`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The disturbances, each on a new federation [default: all]
    cases: Vec<Case>,
    /// Divides every count of a case by this number
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    divisor: u32,
    /// The executable that the nodes run [default: this one]
    #[arg(long, value_name = "PATH")]
    server_binary: Option<std::path::PathBuf>,
}

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// 100 name resolutions for a person in 17,000 realms
    Names,
    /// 40 member lists of 100,000
    Members,
    /// 200 pages of 10,000 events
    Pages,
    /// The removal of an organization with 1,000 members in each of 1,024 circles
    Removal,
    /// Two checkpoints of a realm with 4 million records, which is being written
    Checkpoint,
    /// The redaction of a message with 200,000 edits
    Redaction,
    /// 500 clients with three posts of 1 MiB each, at the leader. It needs 12 GB of disk
    LeaderUploads,
    /// The same at a follower
    FollowerUploads,
    /// 1,000 subscriptions and 1,000 pages of 1 MiB messages that nobody reads, on each node
    UnreadResponses,
    /// 2,000 idle connections and 256 stalled uploads on each node, which has 1,024 descriptors
    IdleConnections,
}

/// The measurements of all cases.
#[derive(Serialize)]
pub struct Report {
    /// Wrong results of the disturbances.
    pub violation_count: u64,
    cases: Vec<CaseReport>,
}

#[derive(Serialize)]
struct CaseReport {
    case: Case,
    #[serde(flatten)]
    measurement: Measurement,
}

/// A realm at a station of three nodes, which another organization of one node mirrors.
struct Fixture {
    federation: LocalFederation,
    owner: Client,
    realm: RealmId,
    divisor: usize,
}

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<Report> {
    let binary = arguments.server_binary.map_or_else(std::env::current_exe, Ok)?;
    let cases = if arguments.cases.is_empty() { Case::value_variants() } else { &arguments.cases };
    let mut report = Report { violation_count: 0, cases: Vec::new() };
    for &case in cases {
        let fixture = Fixture::create(FederationOptions::new(&binary), arguments.divisor).await?;
        let probe = Probe::create(&fixture.federation, arguments.divisor).await?;
        let (measurement, is_correct) = match case {
            Case::Names => fixture.resolve_names(probe).await,
            Case::Members => fixture.list_members(probe).await,
            Case::Pages => fixture.read_pages(probe).await,
            Case::Removal => fixture.remove_organization(probe).await,
            Case::Checkpoint => fixture.write_checkpoints(probe).await,
            Case::Redaction => fixture.redact_message(probe).await,
            Case::LeaderUploads => fixture.upload_posts(probe, true).await,
            Case::FollowerUploads => fixture.upload_posts(probe, false).await,
            Case::UnreadResponses => fixture.leave_responses_unread(probe).await,
            Case::IdleConnections => fixture.hold_connections(probe).await,
        }?;
        report.violation_count += u64::from(!is_correct);
        report.cases.push(CaseReport { case, measurement });
    }
    Ok(report)
}

impl Fixture {
    async fn create(options: FederationOptions, divisor: u32) -> Result<Arc<Self>> {
        let specs = vec![OrganizationSpec::new("alpha", 3), OrganizationSpec::new("beta", 1)];
        let federation = LocalFederation::provision(options, specs)?;
        federation.start_organizations(0..2).await?;
        let owner = federation.organization(0).enroll_person("owner").await?;
        let member = federation.organization(1).enroll_person("member").await?.credential();
        let realm = owner.create_realm("heavy", federation.organization(0).id()).await?;
        owner.add_member(realm, realm.get_root_circle(), member.identity(), Role::Reader).await?;
        Ok(Arc::new(Self { federation, owner, realm, divisor: divisor as usize }))
    }

    fn scale_count(&self, count: usize) -> usize {
        count.div_ceil(self.divisor)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for CaseReport { case, measurement } in &self.cases {
            writeln!(formatter, "{case:?}: {measurement}")?;
        }
        write!(formatter, "violations: {}", self.violation_count)
    }
}
