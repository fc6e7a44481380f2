//! The calls of an enrolment: offer, redeem, approve.

use realmlog_protocol::PublicKey;

use crate::transport::Request;
use crate::{
    Client, Connection, EnrolmentApproval, EnrolmentOffer, EnrolmentView, MAX_BATCH_EVENTS,
    Redemption, Result,
};

impl Client {
    /// As an administrator, allows each offered code to be redeemed once. It is idempotent.
    pub async fn offer_enrolments(&self, offers: &[EnrolmentOffer]) -> Result<()> {
        self.post_in_chunks("/v1/enrolments", offers).await
    }

    /// As an administrator, lets each person fetch the bundle of their new grant.
    pub async fn approve_enrolments(&self, approvals: &[EnrolmentApproval]) -> Result<()> {
        self.post_in_chunks("/v1/enrolments/approvals", approvals).await
    }

    async fn post_in_chunks(
        &self,
        path: &'static str,
        items: &[impl serde::Serialize],
    ) -> Result<()> {
        for chunk in items.chunks(MAX_BATCH_EVENTS) {
            self.fetch_json::<usize>(Request::post_json(path, &chunk)).await?;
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
