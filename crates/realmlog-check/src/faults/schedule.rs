//! The seeded schedule.
//!
//! A run is a series of episodes. Each applies a few overlapping faults and operator procedures,
//! removes the faults, and waits until the procedures have ended and the federation has recovered.
//! The seed fixes each episode's kinds, targets and delays; which node leads, and how many episodes
//! fit, depend on timing, which only a simulation fixes too.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use realmlog_simulator::is_active;
use realmlog_testkit::LocalFederation;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use super::FaultKind::{RealmTransfer, SkippedHolder};
use super::procedures::{Operator, Procedure};
use super::{FaultInjector, FaultKind};
use crate::clients::Workload;
use crate::history::Record;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(250);
/// The share of default runs that have an episode of each kind with its own episodes.
const OWN_EPISODE_PROBABILITY: f64 = 0.3;

#[derive(Args)]
pub struct ScheduleArguments {
    /// Apply only these kinds of fault [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KIND")]
    kinds: Vec<FaultKind>,
    /// The most faults in one episode
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=100))]
    max_overlap: u32,
    /// Keep each episode's faults for this long [default: up to 3 s]
    #[arg(long, value_name = "SECONDS")]
    hold: Option<u32>,
}

impl ScheduleArguments {
    fn list_enabled_kinds(&self) -> Vec<FaultKind> {
        let mut kinds = self.kinds.clone();
        if kinds.is_empty() {
            let is_available = |kind: &&FaultKind| !kind.needs_simulation() || is_active();
            kinds.extend(FaultKind::value_variants().iter().filter(is_available));
        }
        // No episode can follow a divergence.
        if kinds.contains(&SkippedHolder) {
            kinds.retain(|kind| *kind != SkippedHolder);
            kinds.push(SkippedHolder);
        }
        kinds
    }

    pub fn refuse_simulated_kinds(&self) -> Result<()> {
        match self.kinds.iter().find(|kind| kind.needs_simulation()) {
            Some(kind) => bail!("--kinds {} needs `realmlog check simulate`", kind.get_name()),
            None => Ok(()),
        }
    }
}

pub struct Schedule<'a> {
    pub(super) workload: &'a Workload,
    /// Procedures lock it only to take and return the nodes that they stop.
    pub injector: Mutex<FaultInjector<'a>>,
    pub(super) operator: Operator<'a>,
    /// Notified once a procedure with its own episode tolerates further faults.
    script_end: Notify,
}

impl<'a> Schedule<'a> {
    pub fn new(federation: &'a LocalFederation, workload: &'a Workload) -> Self {
        let injector = FaultInjector::new(federation, workload);
        let operator = Operator::new(workload, injector.get_scratch_path(""));
        Self { workload, injector: Mutex::new(injector), operator, script_end: Notify::new() }
    }

    /// Lets the later faults of a procedure's own episode begin.
    pub(super) fn allow_faults(&self) {
        self.operator.set_heal_time(None);
        self.script_end.notify_one();
    }

    /// Starts episodes until `duration` has passed, and then runs those of the kinds that have their own.
    pub async fn run_episodes(
        &self,
        arguments: &ScheduleArguments,
        seed: u64,
        duration: Duration,
    ) -> Result<()> {
        self.operator.save_root_keys()?;
        self.injector.lock().await.save_consortium_files()?;
        for node in &self.workload.api.nodes {
            self.injector.lock().await.copy_disk(node).await?;
        }
        let (mut rng, deadline) = (StdRng::seed_from_u64(seed), Instant::now() + duration);
        let (own_kinds, common_kinds): (Vec<_>, Vec<_>) =
            arguments.list_enabled_kinds().into_iter().partition(|kind| kind.has_own_episodes());
        while !common_kinds.is_empty() && Instant::now() < deadline {
            let kinds = choose_kinds(&common_kinds, None, arguments.max_overlap, &mut rng);
            self.run_episode(&kinds, arguments, &mut rng).await?;
        }
        // The number of episodes above depends on timing, and must not change those below.
        let mut rng = StdRng::seed_from_u64(seed.rotate_left(16));
        for kind in own_kinds {
            if arguments.kinds.is_empty() && !rng.random_bool(OWN_EPISODE_PROBABILITY) {
                continue;
            }
            let mut kinds =
                choose_kinds(&common_kinds, Some(kind), arguments.max_overlap, &mut rng);
            // A diverged organization can neither sign nor accept a transfer.
            kinds.retain(|other| (kind, *other) != (SkippedHolder, RealmTransfer));
            self.run_episode(&kinds, arguments, &mut rng).await?;
        }
        Ok(())
    }

    async fn run_episode(
        &self,
        kinds: &[FaultKind],
        arguments: &ScheduleArguments,
        rng: &mut StdRng,
    ) -> Result<()> {
        tokio::select! {
            result = self.run_faults_and_procedures(kinds, arguments, rng) => result,
            never = self.supervise_nodes() => match never {},
        }
    }

    async fn run_faults_and_procedures(
        &self,
        kinds: &[FaultKind],
        arguments: &ScheduleArguments,
        rng: &mut StdRng,
    ) -> Result<()> {
        let (sender, procedures) = mpsc::unbounded();
        let run_procedure = async |(kind, procedure): (FaultKind, Procedure<'a>)| {
            let result = self.run_procedure(procedure).await;
            let name = kind.get_name();
            result.with_context(|| format!("{name} failed"))?;
            self.workload.api.recorder.print_progress(&format!("{name} has ended"));
            Ok(())
        };
        tokio::try_join!(
            self.inject_faults(kinds, arguments, rng, sender),
            procedures.map(Ok).try_for_each_concurrent(None, run_procedure),
        )?;
        self.workload.wait_for_recovery().await?;
        self.workload.api.recorder.print_progress("recovered");
        self.injector.lock().await.end_episode();
        Ok(())
    }

    /// Applies an episode's faults and removes them. Sends each procedure to `procedures`.
    async fn inject_faults(
        &self,
        kinds: &[FaultKind],
        arguments: &ScheduleArguments,
        rng: &mut StdRng,
        procedures: mpsc::UnboundedSender<(FaultKind, Procedure<'a>)>,
    ) -> Result<()> {
        let recorder = &self.workload.api.recorder;
        self.operator.set_heal_time(None);
        for &kind in kinds {
            let max_delay_ms = if rng.random() { 100 } else { 1_500 };
            sleep(Duration::from_millis(rng.random_range(0..max_delay_ms))).await;
            let (rng, name, time) =
                (&mut StdRng::from_rng(rng), kind.get_name(), recorder.get_time());
            let target = self.injector.lock().await.choose_target(kind, rng).await;
            if kind.needs_healthy_federation() {
                recorder
                    .print_progress(&format!("{name} starts at {}", target.organization.name()));
            }
            let description = if kind.is_procedure() {
                self.plan_procedure(kind, target, rng).await.map(|procedure| {
                    let description = procedure.as_ref()?.to_string();
                    procedures.unbounded_send((kind, procedure?)).ok().map(|()| description)
                })
            } else {
                self.injector.lock().await.apply_fault(kind, &target, rng).await
            };
            if let Some(description) = description.with_context(|| format!("{name} failed"))? {
                recorder.print_progress(&format!("{name}: {description}"));
                recorder.add_record(Record::Fault { kind: name, description, time });
            }
            if kind.has_own_episodes() {
                self.script_end.notified().await;
            }
        }
        let random_hold = Duration::from_millis(rng.random_range(200..3_000));
        sleep(arguments.hold.map_or(random_hold, |seconds| Duration::from_secs(seconds.into())))
            .await;
        self.heal().await
    }

    /// Removes every fault. From then on, nodes that exit are restarted.
    pub async fn heal(&self) -> Result<()> {
        self.injector.lock().await.remove_faults().await?;
        self.operator.set_heal_time(Some(Instant::now()));
        self.workload.api.recorder.print_progress("healed");
        Ok(())
    }

    /// While no fault is applied, starts nodes that exit, as a service manager does.
    pub async fn supervise_nodes(&self) -> Infallible {
        loop {
            let injector = self.injector.lock().await;
            if self.operator.get_heal_time().is_some() {
                injector.start_exited_nodes();
            }
            drop(injector);
            sleep(SUPERVISION_INTERVAL).await;
        }
    }
}

fn choose_kinds(
    enabled: &[FaultKind],
    first_kind: Option<FaultKind>,
    max_overlap: u32,
    rng: &mut StdRng,
) -> Vec<FaultKind> {
    let (opening, overlapping): (Vec<FaultKind>, Vec<_>) =
        enabled.iter().partition(|kind| kind.needs_healthy_federation());
    // A uniform draw rarely gives two procedures on one realm, so some episodes favour procedures.
    let procedure_weight = if rng.random_bool(0.4) { 6 } else { 1 };
    let get_weight = |kind: &FaultKind| match kind {
        FaultKind::RealmTransfer | FaultKind::StationRestore => 2 * procedure_weight,
        _ if kind.is_procedure() => procedure_weight,
        // Every later fault of the run then meets dropped history.
        FaultKind::ShortDisk => 3,
        _ => 1,
    };
    let mut kinds = Vec::from_iter(first_kind);
    if kinds.is_empty() && (overlapping.is_empty() || rng.random_bool(0.6)) {
        kinds.extend(opening.choose_weighted(rng, get_weight));
    }
    for _ in kinds.len()..rng.random_range(1..=max_overlap) as usize {
        kinds.extend(overlapping.choose_weighted(rng, get_weight));
    }
    kinds
}
