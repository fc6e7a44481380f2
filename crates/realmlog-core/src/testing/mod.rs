//! Builds signed histories in memory, deterministically, for tests, benchmarks and mock peers.
//!
//! Keys derive from public seeds, so nothing built here is secret. Builders panic on misuse.
//!
//! ```
//! use realmlog_core::testing::{TestOrganization, TestRealm};
//! use realmlog_protocol::{Action, Role};
//!
//! let evidence = Default::default();
//! let mut station = TestOrganization::new(1, &evidence);
//! let mut partner = TestOrganization::new(2, &evidence);
//! let (owner, guest) = (station.add_person(), partner.add_person());
//! let mut realm = TestRealm::create(&station, &owner, &station);
//! let root = realm.get_root_circle();
//!
//! let add = Action::MemberAdd { member: guest.get_identity(), role: Role::Writer };
//! realm.submit_action(&owner, &station, root, add).unwrap();
//! realm.submit_action(&guest, &partner, root, Action::MessagePost).unwrap();
//! assert_eq!(realm.take_run(&station).run.commits.len(), 3);
//! ```

mod churn;
mod deep_evidence;
mod lineage;
mod organization;
mod realm;

pub use churn::ChurnGenerator;
pub use organization::{TestOrganization, TestSigner};
pub use realm::{TestMirror, TestRealm};
use realmlog_protocol::Timestamp;

/// The initial value of every builder's `time`.
pub const START_TIME: Timestamp = 1_700_000_000_000;
