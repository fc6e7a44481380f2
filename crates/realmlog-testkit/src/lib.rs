//! Federations of real node processes, with real sockets, TLS and disks, and their faults.
//!
//! ```no_run
//! use realmlog_testkit::{FederationOptions, LocalFederation};
//!
//! # async fn run() -> anyhow::Result<()> {
//! let options = FederationOptions::new("target/release/realmlog");
//! let federation = LocalFederation::start(options, 3, 3).await?;
//! let organization = federation.organization(0);
//! let alice = organization.enroll_person("alice").await?;
//! organization.wait_for_leader().await?.kill()?;
//! alice.create_realm("project", organization.id()).await?;
//! # Ok(())
//! # }
//! ```

mod disk_watcher;
mod federation;
mod impairments;
mod node;
mod options;
mod organization;
mod process;
mod s3_server;
mod wait;

pub use disk_watcher::DiskWatcher;
pub use federation::{
    LocalFederation, create_temporary_directory, partition_nodes, partition_nodes_one_way,
};
pub use impairments::{ActiveImpairment, Impairment};
pub use node::Node;
pub use options::{FederationOptions, NodeSpec, OrganizationSpec};
pub use organization::Organization;
pub use process::{ReservedPort, build_server_command};
pub use realmlog_server::identity::StationSecret;
pub use realmlog_server::operator::{
    Counters, DiskUsage, Faults, Feed, FeedRecord, HeadView, MemberView, NodeStatus,
    OperatorClient, StationStatus, TransferFault,
};
pub use realmlog_server::process::ResourceUsage;
pub use realmlog_server::provisioning::ListenAddresses;
pub use realmlog_store::disk::DiskFaults;
pub use realmlog_transport::{LinkFaults, LinkRule, NodeId, PeerSelector};
pub use s3_server::S3Server;
pub use wait::retry_until_ok;
