//! Members that accept no connection from other organizations.

use std::net::SocketAddr;

use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{BOTH_UNREACHABLE_MESSAGE, Link, NodeAddress, Transport};
use socket2::{Domain, Socket, Type};

use crate::support::*;

/// Publishes a port that refuses connections for each of `nodes`, and keeps it reserved in the result.
async fn publish_closed_port(nodes: &[Transport]) -> Socket {
    for (node, sibling) in nodes.iter().flat_map(|node| nodes.iter().map(move |it| (node, it))) {
        if node.local_node() != sibling.local_node() {
            connect_stable(node, Link::Sibling(sibling.local_node().index)).await;
        }
    }
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&"127.0.0.1:0".parse::<SocketAddr>().unwrap().into()).unwrap();
    let peer_address = socket.local_addr().unwrap().as_socket().unwrap();
    let create_address = |node: &Transport| NodeAddress {
        index: node.local_node().index,
        peer_address: peer_address.to_string(),
        client_url: String::new(),
    };
    nodes[0].publish_addresses(nodes.iter().map(create_address).collect()).unwrap();
    socket
}

#[tokio::test]
async fn outbound_only_member_serves_organization_and_bulk_links() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 2);
    let (beta, _) = start_organization(&network, "beta", 2);
    let _closed_port = publish_closed_port(&beta).await;
    wait_until("beta is outbound-only", || beta[0].is_outbound_only()).await;
    connect_stable(&alpha[0], get_organization_link(&beta[0])).await;
    for (caller, target) in alpha.iter().flat_map(|node| beta.iter().map(move |it| (node, it))) {
        let link = Link::Bulk(target.local_node());
        let call = async {
            while caller.call(link, CHANNEL, b"echo", TIMEOUT).await.as_deref() != Ok(b"echo") {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, call).await.expect("the callback opens a session");
    }
    // A member that joins later gets a link too.
    let (gamma, _) = start_organization(&network, "gamma", 1);
    connect_stable(&gamma[0], get_organization_link(&beta[0])).await;
}

#[tokio::test]
async fn reachable_member_opens_no_link() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 1);
    assert_eq!(beta[0].check_reachability().await, Some(Ok(())));
    assert!(beta[0].list_links().is_empty() && alpha[0].list_links().is_empty());
}

#[tokio::test]
async fn link_between_two_outbound_only_members_names_the_cause() {
    let network = TestNetwork::new();
    let (_alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 1);
    let (gamma, _) = start_organization(&network, "gamma", 1);
    let _closed_ports = [publish_closed_port(&beta).await, publish_closed_port(&gamma).await];
    let link = get_organization_link(&gamma[0]);
    beta[0].maintain_link(gamma[0].local_node().organization);
    wait_until("the link's error names the cause", || {
        // A session may date from before the change of address.
        beta[0].get_session(link).inspect(|session| session.close());
        let mut errors = beta[0].list_links().into_iter().filter_map(|status| status.last_error);
        errors.any(|error| error.ends_with(BOTH_UNREACHABLE_MESSAGE))
    })
    .await;
}
