//! A planned handover, in which other organizations connect to the successor before it leads.

use realmlog_consensus::{ConsensusError, NodeIndex};
use realmlog_transport::{Link, SUCCESSOR_NOTICE_PERIOD};

use crate::node::Node;
use crate::operator::CLOCK_CHANNEL;

impl Node {
    /// Announces the most current voter for which `is_candidate` holds, and then hands over to it.
    /// Returns `None` if no peer needs a notice or that voter cannot lead, so the caller must select one.
    pub(crate) async fn hand_over_with_notice(
        &self,
        is_candidate: impl Fn(NodeIndex) -> bool,
    ) -> Option<Result<(), ConsensusError>> {
        let consensus = self.station.get_consensus();
        let mut members = consensus.get_status().members;
        members.retain(|member| member.is_voter && is_candidate(member.node_index));
        members.sort_by_key(|member| member.matched_index);
        let mut links = members.iter().rev().map(|member| Link::Sibling(member.node_index));
        let session = links.find_map(|link| self.transport.get_session(link))?;
        let successor = session.peer().index;
        if !self.transport.announce_successor(successor) {
            return None;
        }
        let probe = session.call(CLOCK_CHANNEL, &[], SUCCESSOR_NOTICE_PERIOD);
        tokio::join!(probe, tokio::time::sleep(SUCCESSOR_NOTICE_PERIOD)).0.ok()?;
        match consensus.transfer_leadership_among(&[successor]).await {
            Err(ConsensusError::InvalidOperation(_)) => None,
            result => Some(result),
        }
    }
}
