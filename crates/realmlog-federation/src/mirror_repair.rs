//! Repairs the mirror's damage from other nodes: a body in place, and anything else by a rebuild.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_protocol::{Body, Commit, Cursor, RealmId};
use realmlog_transport::Link;
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{PageRequest, Request, Response, decode_page};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The pause after an attempt that has left damage, in multiples of its duration.
const RETRY_PAUSE_FACTOR: u32 = 4;

type SuppliedCommits = HashMap<(RealmId, u64), Commit>;

/// The results of reading every record of a damaged mirror.
struct DamageSurvey {
    /// See [`realmlog_ledger::Ledger::list_realms_with_gaps`].
    gaps: Vec<(RealmId, u64)>,
    /// See [`realmlog_ledger::Ledger::restore_literals`].
    unreadable_commits: Vec<(RealmId, u64)>,
    supplied_commits: SuppliedCommits,
}

impl Context {
    /// Runs until the federation layer shuts down. Without damage, each round takes two locks.
    pub async fn run_mirror_repair(self: Arc<Self>) {
        let mut survey = None;
        loop {
            let start = Instant::now();
            if let Err(error) = self.repair_mirror(&mut survey).await {
                tracing::warn!(%error, "cannot repair the mirror");
            }
            sleep(POLL_INTERVAL.max(start.elapsed() * RETRY_PAUSE_FACTOR)).await;
        }
    }

    async fn repair_mirror(self: &Arc<Self>, survey: &mut Option<DamageSurvey>) -> Result<()> {
        let damage = self.ledgers.mirror.get_mirror_damage();
        let bodies = Vec::from_iter(damage.bodies.into_keys());
        for bodies in bodies.chunk_by(|left, right| left.0 == right.0) {
            let positions = bodies.iter().map(|(_, position)| *position).collect();
            self.repair_damaged_bodies(bodies[0].0, positions).await?;
        }
        if !self.ledgers.mirror.list_salvaged_realms().is_empty() {
            let ledgers = self.ledgers.clone();
            run_blocking(move || ledgers.continue_salvage()).await?;
        }
        if damage.first_error.is_some() {
            let survey = match survey {
                Some(survey) => survey,
                None => survey.insert(self.survey_damage(HashMap::default()).await?),
            };
            // A rebuilt mirror would serve a realm only up to its gap, and this one serves the rest.
            for (realm, number) in survey.gaps.clone() {
                if !self.has_commit_source(realm, number).await {
                    return self.supply_unreadable_commits(survey).await;
                }
            }
            self.ledgers.mirror.request_rebuild();
        }
        Ok(())
    }

    async fn survey_damage(&self, supplied_commits: SuppliedCommits) -> Result<DamageSurvey> {
        let mirror = self.ledgers.mirror.clone();
        run_blocking(move || {
            let unreadable_commits =
                mirror.restore_literals(supplied_commits.values().cloned().collect())?;
            let gaps = mirror.list_realms_with_gaps()?;
            Ok(DamageSurvey { gaps, unreadable_commits, supplied_commits })
        })
        .await
    }

    /// Fetches copies of the unreadable commits, to whose literals other realms' records can refer, and
    /// repeats `survey` if one is new.
    async fn supply_unreadable_commits(&self, survey: &mut DamageSurvey) -> Result<()> {
        let (mut commits, mut failed_realms) = (survey.supplied_commits.clone(), Vec::new());
        for &(realm, number) in &survey.unreadable_commits {
            if !commits.contains_key(&(realm, number)) && !failed_realms.contains(&realm) {
                let page = self.find_page(realm, number..number + 1).await;
                let page = page.and_then(|bytes| decode_page(&bytes).ok());
                match page.and_then(|page| page.certified.run.commits.into_iter().next()) {
                    Some(commit) => drop(commits.insert((realm, number), commit)),
                    None => failed_realms.push(realm),
                }
            }
        }
        if commits.len() > survey.supplied_commits.len() {
            *survey = self.survey_damage(commits).await?;
        }
        Ok(())
    }

    /// Asks the station, the siblings and some members for the bodies at `positions`.
    async fn repair_damaged_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        positions: Vec<Cursor>,
    ) -> Result<()> {
        let commit_count = self.get_next_number(&realm);
        let mut positions =
            self.store_repairs(realm, positions.into_iter().map(|at| (at, None)).collect()).await?;
        let (station_links, other_links) = self.list_block_sources(&realm);
        let mut denying_station = None;
        for link in station_links.iter().chain(&other_links).copied() {
            if positions.is_empty() {
                break;
            }
            let probe = PageRequest::for_authority_probe(realm, commit_count.saturating_sub(1));
            let is_authority =
                station_links.contains(&link) && self.request_page(link, probe).await.is_some();
            let (mut answered_count, mut unrepaired) = (0, Vec::new());
            while answered_count < positions.len()
                && let Ok(bodies) =
                    self.request_bodies(link, realm, &positions[answered_count..]).await
            {
                let answers =
                    Vec::from_iter(positions[answered_count..].iter().copied().zip(bodies));
                answered_count += answers.len();
                unrepaired.extend(self.store_repairs(realm, answers).await?);
            }
            if is_authority && answered_count == positions.len() {
                denying_station = Some(link);
            }
            positions.splice(..answered_count, unrepaired);
        }
        if let Some(link) = denying_station.filter(|_| !positions.is_empty())
            && self.ledgers.mirror.has_current_organization(&realm, &self.organization)
            && self.confirm_denials(link, realm, commit_count).await.is_ok()
        {
            positions.iter().for_each(|at| self.ledgers.mirror.mark_damaged_body_gone(&realm, *at));
        }
        Ok(())
    }

    /// Returns the positions of `answers` whose body is still damaged.
    async fn store_repairs(
        &self,
        realm: RealmId,
        answers: Vec<(Cursor, Option<Body>)>,
    ) -> Result<Vec<Cursor>> {
        let mirror = self.ledgers.mirror.clone();
        let is_unrepaired = move |(position, body): &(Cursor, Option<Body>)| {
            let result = mirror.repair_mirrored_body(&realm, *position, body.as_ref());
            let log_error =
                |error: &_| tracing::warn!(%realm, %position, %error, "cannot repair a body");
            !result.inspect_err(log_error).unwrap_or(false)
        };
        run_blocking(move || Ok(answers.into_iter().filter(is_unrepaired).map(|it| it.0).collect()))
            .await
    }

    /// Returns whether another node offers commit `number`, or the mirror no longer needs it.
    async fn has_commit_source(&self, realm: RealmId, number: u64) -> bool {
        let end_number = self.get_next_number(&realm);
        end_number <= number || self.find_page(realm, number..end_number).await.is_some()
    }

    /// Returns the first of `numbers` as an unverified page from any other node.
    async fn find_page(&self, realm: RealmId, numbers: Range<u64>) -> Option<Vec<u8>> {
        let (station_links, other_links) = self.list_block_sources(&realm);
        for link in station_links.into_iter().chain(other_links) {
            let request = PageRequest::for_dropped_commits(realm, numbers.clone());
            if let Some(page) = self.request_page(link, request).await {
                return Some(page);
            }
        }
        None
    }

    async fn request_page(&self, link: Link, request: PageRequest) -> Option<Vec<u8>> {
        match self.call_peer(link, &Request::History(request), REQUEST_TIMEOUT).await {
            Ok(Response::History(page)) => Some(page),
            _ => None,
        }
    }
}

async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> realmlog_ledger::Result<T> + Send + 'static,
) -> Result<T> {
    Ok(tokio::task::spawn_blocking(job).await.map_err(|_| FederationError::ShuttingDown)??)
}
