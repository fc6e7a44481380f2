//! Transfers of a realm between its permanent members.

use anyhow::{Result, ensure};
use realmlog_protocol::{Action, Transfer};

use super::Operator;
use crate::clients::Realm;

/// A realm's tenure, with the index of its station.
pub struct Tenure {
    pub number: u32,
    pub station: usize,
}

impl Operator<'_> {
    /// Ends once the last transfer has committed, so later faults can hit the handover.
    pub(super) async fn transfer_realm(&self, realm: &Realm, offsets: &[usize]) -> Result<()> {
        let (workload, mut tenure) = (self.workload, self.tenures[&realm.id].lock().await);
        for offset in offsets {
            let mut candidates = realm.plan.members.to_vec();
            candidates.retain(|member| *member != tenure.station);
            let station = candidates[offset % candidates.len()];
            let next = Tenure { number: tenure.number + 1, station };
            let action = Action::RealmTransfer(Box::new(self.accept_transfer(realm, &next).await?));
            let event =
                workload.api.sign_event(&realm.owner, workload.draft_event(realm, 0, action));
            let receipt =
                self.retry_step(|| workload.require_receipt(&realm.owner, &event)).await?;
            workload.api.recorder.print_progress(&format!(
                "realm {} moves to {} at {}",
                realm.id,
                workload.api.organizations[station].name(),
                receipt.cursor
            ));
            *tenure = next;
        }
        Ok(())
    }

    /// A node that lacks the previous transfer accepts for an earlier tenure, so this repeats.
    async fn accept_transfer(&self, realm: &Realm, tenure: &Tenure) -> Result<Transfer> {
        let accept = async |node| {
            let file = self.create_file_name("acceptance");
            let arguments = format!("station accept-transfer {} --output {file}", realm.id);
            let mut output = self.run_command(Some(node), &arguments).await?;
            let transfer: Transfer = serde_json::from_value(output["transfer"].take())?;
            ensure!(
                transfer.tenure == tenure.number,
                "{node} accepted tenure {}, expected {}",
                transfer.tenure,
                tenure.number
            );
            Ok(transfer)
        };
        self.retry_on_nodes(self.workload.api.organizations[tenure.station].nodes(), accept).await
    }
}
