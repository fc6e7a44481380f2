//! Runs a replica over the sibling links of a [`Transport`].

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use realmlog_transport::{Channel, Frame, Link, Priority, Session, Transport};

use crate::{
    Consensus, ConsensusConfig, ConsensusError, MessageClass, Network, NodeIndex, Proposer,
    StateMachine,
};

const CHANNEL: Channel = Channel::new(8, Priority::High);

struct SiblingLinks(Transport);

fn select_priority(class: MessageClass) -> Priority {
    match class {
        MessageClass::Control => Priority::High,
        MessageClass::Log => Priority::Normal,
        MessageClass::Snapshot => Priority::Low,
    }
}

impl Network for SiblingLinks {
    fn send_message(&self, target: NodeIndex, class: MessageClass, message: Bytes) -> bool {
        let priority = select_priority(class);
        let (session, channel) =
            (self.0.get_session(Link::Sibling(target)), CHANNEL.with_priority(priority));
        session.is_some_and(|session| session.send_owned(channel, message.into()).is_ok())
    }

    fn confirm_delivery(&self, target: NodeIndex, class: MessageClass) -> BoxFuture<'static, bool> {
        let session = self.0.get_session(Link::Sibling(target));
        let probe = session.map(|session| session.confirm_delivery(select_priority(class)));
        Box::pin(async move {
            let Some(probe) = probe else { return false };
            probe.await.is_ok()
        })
    }

    fn is_connected(&self, target: NodeIndex) -> bool {
        self.0.get_session(Link::Sibling(target)).is_some()
    }

    fn is_at_published_address(&self, sibling: NodeIndex) -> bool {
        self.0.is_at_published_address(sibling) == Some(true)
    }

    fn list_siblings(&self) -> Vec<NodeIndex> {
        let local = self.0.local_node();
        let nodes = self.0.directory().list_nodes(&local.organization);
        nodes.into_iter().map(|node| node.index).filter(|index| *index != local.index).collect()
    }
}

impl Consensus {
    /// Like [`Consensus::start`], and registers the replica's handler with `transport`.
    pub async fn start_on_transport<M: StateMachine>(
        config: ConsensusConfig,
        transport: &Transport,
        state_machine: M,
    ) -> Result<(Self, Proposer<M>), ConsensusError> {
        let network = Arc::new(SiblingLinks(transport.clone()));
        let (consensus, proposer) = Self::start(config, network, state_machine).await?;
        let receiver = consensus.clone();
        let handle_frames = move |session: &Session, frames: Vec<Frame>| {
            for frame in frames {
                receiver.handle_message(session.peer().index, frame.payload);
            }
        };
        transport.register_internal(CHANNEL, Arc::new(handle_frames));
        Ok((consensus, proposer))
    }
}
