//! The calls of an enrolment: offer, redeem, approve, and those of the roster.

use realmlog_protocol::PublicKey;

use crate::transport::Request;
use crate::{
    AddressStatus, Client, Connection, EncodedRosterChange, EnrolmentApproval, EnrolmentOffer,
    EnrolmentView, GrantRename, GrantRenameOutcome, MAX_BATCH_EVENTS, MAX_ROSTER_BATCH_ITEMS,
    Redemption, Result, RosterChange, RosterPage, RosterQuery,
};

impl Client {
    /// As an administrator, allows each offered code to be redeemed once. It is idempotent.
    pub async fn offer_enrolments(&self, offers: &[EnrolmentOffer]) -> Result<()> {
        self.post_in_chunks("/v1/enrolments", offers.chunks(MAX_BATCH_EVENTS)).await
    }

    /// As an administrator, lets each person fetch the bundle of their new grant.
    pub async fn approve_enrolments(&self, approvals: &[EnrolmentApproval]) -> Result<()> {
        self.post_in_chunks("/v1/enrolments/approvals", approvals.chunks(MAX_BATCH_EVENTS)).await
    }

    /// As an administrator, returns the roster's changes from `first_index` to its end.
    pub async fn list_roster_changes(&self, mut first_index: u32) -> Result<RosterPage> {
        let mut roster = RosterPage::default();
        loop {
            let page: RosterPage =
                self.get_from_upgraded_node("/v1/roster", &RosterQuery { first_index }).await?;
            let change_count = page.changes.len();
            roster.changes.extend(page.changes);
            roster.signers.extend(page.signers);
            if change_count < MAX_ROSTER_BATCH_ITEMS {
                return Ok(roster);
            }
            first_index += change_count as u32;
        }
    }

    /// As an administrator, appends `changes` to the roster. A retry can append one twice.
    pub async fn append_roster_changes(&self, changes: Vec<RosterChange>) -> Result<()> {
        let changes = Vec::from_iter(changes.into_iter().map(EncodedRosterChange));
        self.post_in_chunks("/v1/roster", changes.chunks(MAX_ROSTER_BATCH_ITEMS)).await
    }

    /// As an administrator, returns the status of each of `addresses`.
    pub async fn list_address_statuses(&self, addresses: &[String]) -> Result<Vec<AddressStatus>> {
        let mut statuses = Vec::new();
        for chunk in addresses.chunks(MAX_ROSTER_BATCH_ITEMS) {
            let request = Request::post_json("/v1/roster/address-statuses", &chunk);
            statuses.extend(self.fetch_json::<Vec<AddressStatus>>(request).await?);
        }
        Ok(statuses)
    }

    /// As an administrator, applies `rename` if its `version` is current.
    pub async fn rename_grant(&self, rename: &GrantRename) -> Result<GrantRenameOutcome> {
        self.fetch_json(Request::post_change("/v1/grant-renames", rename)).await
    }

    async fn post_in_chunks(
        &self,
        path: &'static str,
        chunks: std::slice::Chunks<'_, impl serde::Serialize>,
    ) -> Result<()> {
        for chunk in chunks {
            self.fetch_json::<usize>(Request::post_change(path, &chunk)).await?;
        }
        Ok(())
    }
}

impl Connection {
    /// Redeems a code. Repeating it with the same key returns the current progress.
    pub async fn redeem_enrolment(&self, redemption: &Redemption) -> Result<EnrolmentView> {
        self.fetch_json(&Request::post_json("/v1/enrolments/redemptions", redemption)).await
    }

    /// Returns the progress of the code whose id is `id`.
    pub async fn get_enrolment(&self, id: PublicKey) -> Result<EnrolmentView> {
        self.fetch_json(&Request::get(&format!("/v1/enrolments/{id}"), &())?).await
    }
}
