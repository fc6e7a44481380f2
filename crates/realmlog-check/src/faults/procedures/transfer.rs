//! Transfers of a realm between its permanent members.

use std::mem;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use realmlog_protocol::{Action, Submission, Transfer};

use super::Operator;
use crate::clients::{PermanentRefusal, Realm};
use crate::history::ReceiptSummary;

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
            let receipt = self.commit_transfer(realm, &next).await?;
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

    /// A rotation of the new station's key voids an acceptance, so this then obtains another. The
    /// same holds if a station has lost the event's basis or the acceptance.
    pub(super) async fn commit_transfer(
        &self,
        realm: &Realm,
        tenure: &Tenure,
    ) -> Result<ReceiptSummary> {
        let workload = self.workload;
        let mut loss_count = workload.get_loss_count();
        let mut transfer = self.accept_transfer(realm, tenure).await?;
        loop {
            let certificate_id = transfer.acceptance.station_certificate;
            let signed_event = Mutex::new(self.sign_transfer(realm, transfer.clone()));
            let submit = || async {
                let event = signed_event.lock().clone();
                match self.submit_transfer(realm, &event).await {
                    // An error, so that the step's timeout covers all signatures.
                    Err(error) if PermanentRefusal::has_newer_basis(&error) => {
                        *signed_event.lock() = self.sign_transfer(realm, transfer.clone());
                        Err(error)
                    }
                    Err(error)
                        if format!("{error:#}").contains("accept-transfer` again")
                            || (workload.get_loss_count() != loss_count
                                && error.is::<PermanentRefusal>()) =>
                    {
                        Ok(None)
                    }
                    result => result.map(Some),
                }
            };
            if let Some(receipt) = self.retry_step(submit).await? {
                return Ok(receipt);
            }
            let previous_loss_count = mem::replace(&mut loss_count, workload.get_loss_count());
            let accept_with_new_key = || async {
                let transfer = self.accept_transfer(realm, tenure).await?;
                let is_new = transfer.acceptance.station_certificate != certificate_id;
                ensure!(
                    is_new || loss_count != previous_loss_count,
                    "the station refused an acceptance under the current key"
                );
                Ok(transfer)
            };
            transfer = self.retry_step(accept_with_new_key).await?;
        }
    }

    pub(super) fn sign_transfer(&self, realm: &Realm, transfer: Transfer) -> Submission {
        let draft = self.workload.draft_event(realm, 0, Action::RealmTransfer(Box::new(transfer)));
        self.workload.api.sign_event(&realm.owner, draft)
    }

    /// Fails if the commit that the receipt names may have been lost since.
    async fn submit_transfer(&self, realm: &Realm, event: &Submission) -> Result<ReceiptSummary> {
        let loss_count = self.workload.get_loss_count();
        let receipt = self.workload.require_receipt(&realm.owner, event).await?;
        let _guard = self.loss_gate.read().await;
        ensure!(
            self.workload.get_loss_count() == loss_count,
            "a station was lost after the transfer at {} of realm {}",
            receipt.cursor,
            realm.id
        );
        Ok(receipt)
    }

    /// A node that lacks the previous transfer accepts for an earlier tenure, so this repeats.
    pub(super) async fn accept_transfer(&self, realm: &Realm, tenure: &Tenure) -> Result<Transfer> {
        let accept = async |node| {
            let file = self.create_file_name("acceptance");
            let arguments =
                format!("station accept-transfer {} --shorten-retention --output {file}", realm.id);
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
