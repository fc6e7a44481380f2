//! Keeps one route, with its resolver, for each node that this one has dialed.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_net::Route;

use crate::link::NodeId;

#[derive(Default)]
pub(crate) struct PeerResolvers(Mutex<HashMap<NodeId, Arc<Route>>>);

pub(crate) struct ResolvedAddress<'a> {
    /// `HOST:PORT`, as in the directory.
    pub published: &'a str,
    pub route: Arc<Route>,
    /// Those of the proxy, if the route has one.
    pub socket_addresses: Arc<[SocketAddr]>,
}

impl PeerResolvers {
    /// Resolves the `published` address of `node`, and forgets any other that it had.
    pub async fn resolve_peer<'a>(
        &self,
        node: NodeId,
        published: &'a str,
    ) -> io::Result<ResolvedAddress<'a>> {
        let route = {
            let mut routes = self.0.lock();
            if routes.get(&node).is_none_or(|route| route.get_destination() != published) {
                routes.insert(node, Arc::new(Route::new(published.to_owned())?));
            }
            routes[&node].clone()
        };
        Ok(ResolvedAddress { published, socket_addresses: route.resolve_addresses().await?, route })
    }
}
