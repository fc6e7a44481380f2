//! Runs every case and scenario beside honest traffic, and reports the results.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Args;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use crate::cases::list_cases;
use crate::harness::{Harness, derive_seed};
use crate::honest_traffic::HonestRealm;
use crate::observer::{Expected, Violation};
use crate::routes::{Route, RoutePeers, StoppedRealm, Trial};
use crate::scenarios::SCENARIOS;

const MAX_CONCURRENT_TRIALS: usize = 64;
const PROGRESS_INTERVAL_CASES: usize = 100;

/// The options of `realmlog check byzantine`.
#[derive(Args)]
pub struct Arguments {
    /// Determines the organizations' keys, the corrupted bits, the targets and the order of the cases
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run only the cases whose name contains this text
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    filter: String,
}

#[derive(Default, Serialize)]
struct Report {
    seed: u64,
    case_count: usize,
    /// The number of cases in which a node applied, committed or admitted something invalid.
    invalid_events_accepted: usize,
    honest_realms_stalled: usize,
    data_leak_count: usize,
    honest_commit_count: usize,
    case_counts_by_route: BTreeMap<String, usize>,
    /// The names of the scenarios that ran, whether or not they failed.
    scenarios: BTreeSet<&'static str>,
    /// The error of each failed case, whether or not it is one of the violations above.
    failures: BTreeMap<String, String>,
    elapsed_seconds: f64,
}

impl Report {
    fn record_case(&mut self, route: &str, name: &str, result: Result<()>) {
        self.case_count += 1;
        *self.case_counts_by_route.entry(route.to_owned()).or_default() += 1;
        if self.case_count.is_multiple_of(PROGRESS_INTERVAL_CASES) {
            eprintln!("{} cases done", self.case_count);
        }
        self.record_result(name, result);
    }

    fn record_result(&mut self, name: &str, result: Result<()>) {
        let Err(error) = result else { return };
        match error.downcast_ref() {
            Some(Violation::InvalidAccepted) => self.invalid_events_accepted += 1,
            Some(Violation::RealmStalled | Violation::RealmStopped) => {
                self.honest_realms_stalled += 1
            }
            Some(Violation::DataLeaked) => self.data_leak_count += 1,
            None => {}
        }
        eprintln!("{name} failed: {error:#}");
        self.failures.insert(name.to_owned(), format!("{error:#}"));
    }

    fn format_summary(&self) -> String {
        format!(
            "{} cases, {} failures: {} accepted invalid data, {} stalled an honest realm, {} leaked data",
            self.case_count,
            self.failures.len(),
            self.invalid_events_accepted,
            self.honest_realms_stalled,
            self.data_leak_count
        )
    }
}

/// Starts a temporary federation, checks it and prints the report. Fails if any case fails.
pub async fn run_command(arguments: Arguments, json: bool) -> Result<()> {
    let started_at = Instant::now();
    let report = RefCell::new(Report { seed: arguments.seed, ..Report::default() });
    let check = Check { harness: Harness::start(arguments.seed).await?, arguments, report };
    check.run().await?;
    let mut report = check.report.take();
    report.elapsed_seconds = started_at.elapsed().as_secs_f64();
    ensure!(report.case_count > 0, "no case name contains --filter {:?}", check.arguments.filter);
    println!("{}", if json { serde_json::to_string(&report)? } else { report.format_summary() });
    ensure!(report.failures.is_empty(), "{} checks failed", report.failures.len());
    Ok(())
}

struct Check {
    harness: Harness,
    arguments: Arguments,
    report: RefCell<Report>,
}

impl Check {
    async fn run(&self) -> Result<()> {
        let (harness, seed) = (&self.harness, self.arguments.seed);
        let routes = try_join_all(Route::ALL.map(async |route| {
            let station = harness.start_peer(seed, &format!("{route:?} station")).await?;
            let relay = harness.start_peer(seed, &format!("{route:?} relay")).await?;
            anyhow::Ok(RoutePeers { route, station, relay })
        }))
        .await?;
        let mut honest_realms = vec![
            HonestRealm::create_real(&harness.alpha, &harness.beta).await?,
            HonestRealm::create_real(&harness.beta, &harness.alpha).await?,
            HonestRealm::create_mock(harness, &routes[0].station, derive_seed(seed, "honest"))
                .await?,
        ];
        let is_finished = Cell::new(false);
        let cases = async {
            let (stopped_realms, ()) = tokio::join!(self.run_trials(&routes), self.run_scenarios());
            is_finished.set(true);
            stopped_realms
        };
        let (stopped_realms, ()) =
            tokio::join!(cases, self.run_honest_traffic(&mut honest_realms, &is_finished));
        self.report.borrow_mut().record_result("node processes", harness.check_processes());
        let result = self.check_restart(&stopped_realms).await;
        self.report.borrow_mut().record_result("restart", result);
        self.run_honest_traffic(&mut honest_realms, &is_finished).await;
        Ok(())
    }

    /// Commits in each realm until `is_finished`, and at least once.
    async fn run_honest_traffic(&self, realms: &mut [HonestRealm], is_finished: &Cell<bool>) {
        let run_realm = async |(index, realm): (usize, &mut HonestRealm)| {
            loop {
                let result = realm.commit_event(&self.harness).await;
                self.report.borrow_mut().honest_commit_count += usize::from(result.is_ok());
                if result.is_err() || is_finished.get() {
                    return self
                        .report
                        .borrow_mut()
                        .record_result(&format!("honest realm {index}"), result);
                }
            }
        };
        join_all(realms.iter_mut().enumerate().map(run_realm)).await;
    }

    async fn run_trials(&self, routes: &[RoutePeers]) -> Vec<StoppedRealm> {
        let mut trials = Vec::new();
        for case in list_cases() {
            for peers in routes.iter().filter(|peers| peers.route.can_carry(case)) {
                let name = format!("{}/{:?}", case.name, peers.route);
                let seed = derive_seed(self.arguments.seed, &name);
                trials.push((name, Trial { harness: &self.harness, peers, case, seed }));
            }
        }
        trials.retain(|(name, _)| name.contains(&self.arguments.filter));
        trials.shuffle(&mut StdRng::seed_from_u64(self.arguments.seed));
        let mut results = stream::iter(&trials)
            .map(async |(name, trial)| (name, trial.peers.route, trial.run().await))
            .buffer_unordered(MAX_CONCURRENT_TRIALS);
        let mut stopped_realms = Vec::new();
        while let Some((name, route, result)) = results.next().await {
            let result = result.map(|stopped_realm| stopped_realms.extend(stopped_realm));
            self.report.borrow_mut().record_case(&format!("{route:?}"), name, result);
        }
        stopped_realms
    }

    async fn run_scenarios(&self) {
        let scenarios = SCENARIOS.iter().filter(|(name, _)| name.contains(&self.arguments.filter));
        join_all(scenarios.map(async |(name, run_scenario)| {
            let result = run_scenario(&self.harness, derive_seed(self.arguments.seed, name)).await;
            let report = &mut *self.report.borrow_mut();
            report.scenarios.insert(name);
            report.record_case("Scenario", name, result);
        }))
        .await;
    }

    /// After a restart of all their nodes, the targets still hold each realm at its last good commit.
    async fn check_restart(&self, stopped_realms: &[StoppedRealm]) -> Result<()> {
        for organization in [&self.harness.alpha, &self.harness.gamma] {
            try_join_all(organization.nodes().iter().map(|node| node.stop())).await?;
            organization.start().await?;
        }
        let waits = stopped_realms.iter().map(|(organization, head)| {
            self.harness.expect_realm(organization, head, Expected::Stopped(None))
        });
        try_join_all(waits).await?;
        self.harness.check_processes()
    }
}
