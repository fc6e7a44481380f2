//! Selects the node of another organization from which to fetch.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;
use tokio::time::timeout;

use crate::context::{CONNECT_TIMEOUT, Context};

/// A frozen node accepts a connection and never finishes the handshake. After this long, the next
/// node is dialed too.
const DIAL_HEDGE_DELAY: Duration = Duration::from_millis(250);

impl Context {
    /// Returns bulk links to the other nodes of `organization`, its gateway last. Organizations
    /// start at different nodes, which spreads their load.
    pub fn list_bulk_links(&self, organization: OrganizationId) -> Vec<Link> {
        let (followers, gateway) =
            self.split_bulk_links(organization, self.organization.as_bytes()[0]);
        followers.into_iter().chain(gateway).collect()
    }

    /// Like [`Self::list_bulk_links`], but realms start at different nodes too. A connected follower
    /// comes first, so that a dead one does not delay the pull of every realm.
    pub fn list_history_links(&self, organization: OrganizationId, realm: &RealmId) -> Vec<Link> {
        let offset = self.organization.as_bytes()[0] ^ realm.as_bytes()[0];
        let (mut followers, gateway) = self.split_bulk_links(organization, offset);
        followers.sort_by_cached_key(|link| self.transport.get_session(*link).is_none());
        followers.into_iter().chain(gateway).collect()
    }

    /// Dials every follower of `organization`, so that [`Self::list_history_links`] uses them all.
    pub fn connect_to_followers(self: &Arc<Self>, organization: OrganizationId) {
        for link in self.split_bulk_links(organization, 0).0 {
            let context = self.clone();
            self.spawn_task(
                async move { _ = context.transport.connect(link, CONNECT_TIMEOUT).await },
            );
        }
    }

    /// Returns the links to the followers of `organization`, rotated by `offset`, and to its gateway.
    fn split_bulk_links(
        &self,
        organization: OrganizationId,
        offset: u8,
    ) -> (Vec<Link>, Option<Link>) {
        let gateway = self.transport.get_session(Link::Organization(organization));
        let gateway = gateway.map(|session| session.peer());
        let mut nodes = self.transport.directory().list_nodes(&organization);
        nodes.retain(|node| *node != self.transport.local_node() && Some(*node) != gateway);
        let start = usize::from(offset) % nodes.len().max(1);
        nodes.rotate_left(start);
        (nodes.into_iter().map(Link::Bulk).collect(), gateway.map(Link::Bulk))
    }

    /// Returns the first of `links` to have a session, or `None` if every dial fails. A later one is
    /// dialed only once those before it have failed or are late.
    pub async fn connect_to_first(&self, links: &[Link]) -> Option<Link> {
        let connect = async |link| self.transport.connect(link, CONNECT_TIMEOUT).await.is_ok();
        race_dials(links, connect).await
    }
}

async fn race_dials<Dial: Future<Output = bool>>(
    links: &[Link],
    dial: impl Fn(Link) -> Dial,
) -> Option<Link> {
    let (mut untried, mut dials) = (links.iter(), FuturesUnordered::new());
    loop {
        dials.extend(untried.next().map(|link| {
            let is_connected = dial(*link);
            async move { is_connected.await.then_some(*link) }
        }));
        match timeout(DIAL_HEDGE_DELAY, dials.next()).await {
            Ok(Some(Some(link))) => return Some(link),
            Ok(None) => return None,
            Ok(Some(None)) | Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each dial ends after its milliseconds. Returns the winner's index and the milliseconds until then.
    async fn run_race(outcomes: &[(u64, bool)]) -> (Option<Link>, u128) {
        let dial = async |link| {
            let Link::Sibling(index) = link else { return false };
            let (duration_ms, is_connected) = outcomes[usize::from(index)];
            sleep(Duration::from_millis(duration_ms)).await;
            is_connected
        };
        let links = Vec::from_iter((0..outcomes.len() as u16).map(Link::Sibling));
        let start_time = Instant::now();
        (race_dials(&links, dial).await, start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_dial_is_hedged_and_not_cancelled() {
        let [first, second] = [0, 1].map(|index| Some(Link::Sibling(index)));
        assert_eq!(run_race(&[(200, true), (0, true)]).await, (first, 200));
        assert_eq!(run_race(&[(1_500, false), (100, true)]).await, (second, 350));
        assert_eq!(run_race(&[(600, true), (600, true)]).await, (first, 600));
        assert_eq!(run_race(&[(10, false), (10, true)]).await, (second, 20));
        assert_eq!(run_race(&[(1_500, false), (10, false)]).await, (None, 1_500));
    }
}
