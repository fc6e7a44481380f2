//! The catalogue of invalid entries, invalid commits and uncertified runs.
//!
//! A builder returns its valid twin if [`Fixture::is_control`] is set. The two differ only in the
//! property that the case is named for.

/// Declares a module's `CASES`. Each is named after its builder, without `build_`.
macro_rules! declare_cases {
    ($kind:ident: $($builder:ident $(=> $code:expr)?,)*) => {
        pub(super) const CASES: &[super::Case] = &[$(super::Case {
            name: stringify!($builder).split_at("build_".len()).1,
            kind: super::CaseKind::$kind(|fixture| Box::pin($builder(fixture)), $($code)?),
        },)*];
    };
}

mod admissions;
mod authorization;
mod commits;
mod events;
mod evidence;
mod preconditions;
mod records;
mod transactions;
mod uncertified;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use realmlog_protocol::limits::MAX_ENTRIES_PER_COMMIT;
use realmlog_protocol::{CertifiedRun, Commit, Entry, ErrorCode};

use crate::fixture::Fixture;

pub type BuildEntry = fn(&mut Fixture) -> LocalBoxFuture<'_, Result<Entry>>;
pub type BuildOffer = fn(&mut Fixture) -> LocalBoxFuture<'_, Result<Offer>>;

pub struct Case {
    pub name: &'static str,
    pub kind: CaseKind,
}

#[derive(Clone, Copy)]
pub enum CaseKind {
    /// A station refuses the entry with the code. A member quarantines a commit that holds it.
    Entry(BuildEntry, ErrorCode),
    /// A member stops the realm, and names the code if there is one.
    Commit(BuildOffer, Option<ErrorCode>),
    /// A member discards the run. Its twin is the rest of the fixture's log.
    Uncertified(BuildOffer),
}

/// A valid log, and the run that a mock offers after it.
pub struct Offer {
    pub prefix: CertifiedRun,
    pub run: CertifiedRun,
}

pub fn list_cases() -> impl Iterator<Item = &'static Case> {
    [
        events::CASES,
        evidence::CASES,
        admissions::CASES,
        authorization::CASES,
        preconditions::CASES,
        commits::CASES,
        transactions::CASES,
        records::CASES,
        uncertified::CASES,
    ]
    .into_iter()
    .flatten()
}

impl Case {
    pub async fn build_offer(&self, fixture: &mut Fixture) -> Result<Offer> {
        match self.kind {
            CaseKind::Entry(build_entry, _) => {
                let entry = build_entry(fixture).await?;
                Ok(Offer::forge(fixture, vec![entry], |_| {}))
            }
            CaseKind::Commit(build_offer, _) | CaseKind::Uncertified(build_offer) => {
                build_offer(fixture).await
            }
        }
    }
}

impl Offer {
    /// Offers the result of [`Fixture::forge_commit`] after the fixture's log.
    fn forge(fixture: &Fixture, entries: Vec<Entry>, edit: impl FnOnce(&mut Commit)) -> Self {
        Self { prefix: fixture.certify_log(0), run: fixture.forge_commit(entries, edit) }
    }

    pub fn is_within_limits(&self) -> bool {
        self.run.run.commits.iter().all(|commit| commit.entries.len() <= MAX_ENTRIES_PER_COMMIT)
    }
}
