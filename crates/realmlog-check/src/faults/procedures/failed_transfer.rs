//! A transfer whose new station is cut off before or during its copy.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use realmlog_testkit::partition_nodes;
use tokio::time::sleep;

use super::transfer::Tenure;
use crate::clients::PermanentRefusal;
use crate::deployment::CORE_ORGANIZATION_COUNT;
use crate::faults::Schedule;
use crate::history::Record;

impl Schedule<'_> {
    /// The owner writes while the partition lasts. The transfer is then repeated under later faults.
    pub(super) async fn fail_transfer(&self, rng: &mut StdRng) -> Result<()> {
        let (workload, api, operator) = (self.workload, &self.workload.api, &self.operator);
        let realms = workload.realms.iter();
        let realm =
            realms.filter(|it| it.plan.members.len() >= CORE_ORGANIZATION_COUNT).choose(rng);
        let realm = realm.context("no realm has three organizations")?;
        let mut tenure = operator.tenures[&realm.id].lock().await;
        let candidates = realm.plan.members[1..].iter().filter(|it| **it != tenure.station);
        let station = *candidates.choose(rng).context("the realm has no third organization")?;
        let next = Tenure { number: tenure.number + 1, station };
        let event = operator.sign_transfer(realm, operator.accept_transfer(realm, &next).await?);
        let [former_nodes, new_nodes] =
            [tenure.station, station].map(|index| api.organizations[index].nodes());

        let max_delay_ms = if rng.random() { 20 } else { 400 };
        let cut_off = async {
            sleep(Duration::from_millis(rng.random_range(0..max_delay_ms))).await;
            partition_nodes(former_nodes, new_nodes).await
        };
        let start = api.recorder.get_time();
        let (result, partition) =
            tokio::join!(workload.require_receipt(&realm.owner, &event), cut_off);
        partition?;
        let is_refused = match result {
            Err(error) if !error.is::<PermanentRefusal>() => return Err(error),
            result => result.is_err(),
        };
        let result = match is_refused {
            true => workload
                .require_commit(&realm.owner, workload.draft_post(realm, 0, 0))
                .await
                .map(drop),
            false => Ok(()),
        };
        let (transfer, interval) =
            (event.event.compute_id(), api.recorder.get_interval_since(start));
        api.recorder.add_record(Record::BlockedTransfer { transfer, interval });
        result?;
        self.allow_faults();
        if is_refused {
            operator.commit_transfer(realm, &next).await?;
        }
        *tenure = next;
        Ok(())
    }
}
