//! openraft's state machine, on the application's.
//!
//! openraft's snapshot data is only a checkpoint's metadata. The `snapshot` module moves the files.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{
    EntryResponder, RaftSnapshotBuilder, RaftStateMachine, Snapshot, SnapshotMeta,
};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::{Adapter, Types};
use crate::machine_host::AppliedState;
use crate::node::run_blocking;
use crate::snapshot::get_incoming_directory;

pub(crate) fn create_snapshot(state: AppliedState) -> SnapshotOf<Types, AppliedState> {
    let meta = SnapshotMeta {
        last_log_id: state.last.map(Into::into),
        last_membership: (&*state.membership).into(),
    };
    Snapshot { meta, snapshot: state }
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
        let (replica, mut responders) = (&*self.0, Vec::new());
        while let Some((entry, responder)) = stream.try_next().await? {
            replica.apply_queue.push_entry(replica, entry.into()).await?;
            responders.extend(responder);
        }
        // openraft may count a deferred entry as applied: barriers, checkpoints and purges all use
        // the state machine's own position. An entry with a responder is never deferred.
        replica.apply_queue.apply_or_defer(replica).await?;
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
        replica.apply_queue.apply_backlog(&replica).await?;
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
