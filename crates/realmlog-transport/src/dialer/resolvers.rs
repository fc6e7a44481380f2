//! Keeps one resolver for each node that this one has dialed.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_net::HostResolver;

use crate::link::NodeId;

#[derive(Default)]
pub(crate) struct PeerResolvers(Mutex<HashMap<NodeId, Arc<HostResolver>>>);

pub(crate) struct ResolvedAddress<'a> {
    /// `HOST:PORT`, as in the directory.
    pub published: &'a str,
    pub socket_addresses: Arc<[SocketAddr]>,
}

impl PeerResolvers {
    /// Resolves the `published` address of `node`, and forgets any other that it had.
    pub async fn resolve_peer<'a>(
        &self,
        node: NodeId,
        published: &'a str,
    ) -> io::Result<ResolvedAddress<'a>> {
        let resolver = {
            let create_resolver = || Arc::new(HostResolver::new(published.to_owned()));
            let mut resolvers = self.0.lock();
            let resolver = resolvers.entry(node).or_insert_with(create_resolver);
            if resolver.get_host_and_port() != published {
                *resolver = create_resolver();
            }
            resolver.clone()
        };
        Ok(ResolvedAddress { published, socket_addresses: resolver.resolve_addresses().await? })
    }
}
