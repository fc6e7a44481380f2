//! openraft's state machine, on the application's.
//!
//! openraft's snapshot data is only a checkpoint's metadata. The `snapshot` module moves the files.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{Stream, TryStreamExt};
use openraft::storage::{
    EntryResponder, RaftSnapshotBuilder, RaftStateMachine, Snapshot, SnapshotMeta,
};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::{Adapter, Types};
use crate::CommittedProposal;
use crate::machine_host::AppliedState;
use crate::node::run_blocking;
use crate::records::{Entry, EntryContent};
use crate::snapshot::get_incoming_directory;

/// A longer backlog is applied in several calls, between which other tasks run.
const MAX_APPLY_BYTES: usize = 1 << 20;

pub(crate) fn create_snapshot(state: AppliedState) -> SnapshotOf<Types, AppliedState> {
    let meta = SnapshotMeta {
        last_log_id: state.last.map(Into::into),
        last_membership: (&*state.membership).into(),
    };
    Snapshot { meta, snapshot: state }
}

impl Adapter {
    async fn apply_entries(&self, entries: Vec<Entry>) -> io::Result<()> {
        let replica = &self.0;
        let mut state = replica.node.machine.get_applied();
        state.generation = replica.lineage.generation;
        let (mut proposals, mut proposal_ids) = (Vec::new(), Vec::new());
        let entry_count = entries.len();
        for entry in entries {
            replica
                .uncheckpointed_bytes
                .fetch_add(entry.estimate_bytes() as u64, Ordering::Relaxed);
            state.last = Some(entry.log_id);
            match entry.content {
                EntryContent::Blank => {}
                EntryContent::Membership(membership) => state.membership = Arc::new(membership),
                EntryContent::Proposal(proposal) => {
                    state.time_ms = state.time_ms.max(proposal.time_ms);
                    proposal_ids.push(proposal.proposal_id);
                    proposals.push(CommittedProposal {
                        log_index: entry.log_id.index,
                        time_ms: state.time_ms,
                        payload: proposal.payload,
                        context: replica.proposals.take_context(proposal.proposal_id),
                    });
                }
            }
        }
        let outputs =
            replica.node.machine.apply_proposals(proposals, state, &replica.is_halted).await;
        let outputs = outputs.map_err(|error| replica.report_machine_error(error))?;
        assert_eq!(outputs.len(), proposal_ids.len(), "apply must return one output per proposal");
        // Blank and membership entries can change this replica's role.
        if entry_count > proposal_ids.len() {
            replica.node.supervisor_wakeup.notify_one();
        }
        for (proposal_id, output) in proposal_ids.into_iter().zip(outputs) {
            replica.proposals.complete_proposal(proposal_id, Ok(output));
        }
        Ok(())
    }
}

impl RaftStateMachine<Types> for Adapter {
    type SnapshotData = AppliedState;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let meta = create_snapshot(self.0.node.machine.get_applied()).meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut entries, mut responders, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while let Some((entry, responder)) = stream.try_next().await? {
            if byte_count >= MAX_APPLY_BYTES {
                self.apply_entries(std::mem::take(&mut entries)).await?;
                byte_count = 0;
                tokio::task::yield_now().await;
            }
            let entry = Entry::from(entry);
            byte_count += entry.estimate_bytes();
            entries.push(entry);
            responders.extend(responder);
        }
        self.apply_entries(entries).await?;
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        state: AppliedState,
    ) -> io::Result<()> {
        let replica = Arc::clone(&self.0);
        let directory = get_incoming_directory(&replica.node.config);
        let install =
            move || replica.node.machine.install_snapshot(&directory, state, &replica.is_halted);
        run_blocking(install).await.map_err(|error| self.0.report_machine_error(error))?;
        self.0.node.supervisor_wakeup.notify_one();
        Ok(())
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, AppliedState>>> {
        Ok(Some(self.build_snapshot().await?)
            .filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for Adapter {
    type SnapshotData = AppliedState;

    /// Tells openraft about the last checkpoint, which is already durable.
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, AppliedState>> {
        Ok(create_snapshot(self.0.node.machine.get_checkpoint()))
    }
}
