//! Keeps one route, with its resolver, for each node that this one has dialed.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_net::Route;
use realmlog_protocol::OrganizationId;

use crate::link::NodeId;

pub(crate) struct PeerResolvers {
    own_organization: OrganizationId,
    routes: Mutex<HashMap<NodeId, Arc<Route>>>,
}

pub(crate) struct ResolvedAddress<'a> {
    /// `HOST:PORT`, as in the directory.
    pub published: &'a str,
    pub route: Arc<Route>,
    /// Those of the proxy, if the route has one.
    pub socket_addresses: Arc<[SocketAddr]>,
}

impl PeerResolvers {
    pub fn new(own_organization: OrganizationId) -> Self {
        Self { own_organization, routes: Mutex::default() }
    }

    /// Resolves the `published` address of `node`, and forgets any other that it had.
    pub async fn resolve_peer<'a>(
        &self,
        node: NodeId,
        published: &'a str,
    ) -> io::Result<ResolvedAddress<'a>> {
        let route = {
            let mut routes = self.routes.lock();
            if routes.get(&node).is_none_or(|route| route.get_destination() != published) {
                // A station's quorum must not depend on a proxy.
                let route = match node.organization == self.own_organization {
                    true => Route::new_direct(published.to_owned()),
                    false => Route::new(published.to_owned())?,
                };
                routes.insert(node, Arc::new(route));
            }
            routes[&node].clone()
        };
        Ok(ResolvedAddress { published, socket_addresses: route.resolve_addresses().await?, route })
    }
}
