//! Refuses the acceptance of a transfer that would erase messages without the operator's consent.

use std::time::Duration;

use realmlog_protocol::{RealmId, Rejection, require};
use tokio::time::{Instant, sleep};

use crate::config::Period;
use crate::node::Node;

/// A station that has just connected announces its retention within this time, also to followers.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Fails if the messages of `realm` would expire earlier at this station than at their present one.
pub(super) async fn check_transferred_retention(
    node: &Node,
    realm: &RealmId,
) -> Result<(), Rejection> {
    let deadline = Instant::now() + ANNOUNCEMENT_TIMEOUT;
    while compare_retentions(node, realm).is_err() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    compare_retentions(node, realm)
}

fn compare_retentions(node: &Node, realm: &RealmId) -> Result<(), Rejection> {
    let own_organization = node.transport.directory().get_own_organization().id;
    let station =
        node.ledgers.get_head(realm).map(|head| head.station).filter(|id| *id != own_organization);
    let Some((station, period)) = station.zip(node.ledgers.governed.get_message_retention()) else {
        return Ok(());
    };
    let present_period = node.federation.get_station_retention(&station);
    require!(
        present_period.is_some_and(|present| present <= period),
        InvalidTransfer,
        "message_retention is {} here, but {} at the station of realm {realm}, so the transfer \
         would erase its older messages; pass --shorten-retention to accept that",
        Period(period),
        present_period.map_or("unlimited".to_owned(), |period| Period(period).to_string())
    );
    Ok(())
}
