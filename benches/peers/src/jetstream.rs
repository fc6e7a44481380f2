//! Acknowledged publishes to one file-backed NATS JetStream stream with three replicas.

use std::time::Duration;

use anyhow::{Context, Result};
use async_nats::jetstream::{self, stream};
use bytes::Bytes;

use crate::write_load::Store;

const STREAM_NAME: &str = "events";
/// A node without a metadata leader does not answer the request that creates the stream.
const CREATE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Connection(jetstream::Context);

impl Store for Connection {
    /// Expects the server at index `N` of `ports` to be named `nodeN`.
    async fn find_leader(ports: &[u16]) -> Result<u16> {
        let config = stream::Config {
            name: STREAM_NAME.into(),
            subjects: vec![STREAM_NAME.into()],
            storage: stream::StorageType::File,
            num_replicas: ports.len(),
            ..Default::default()
        };
        let Self(mut context) = Self::connect(ports[0]).await?;
        context.set_timeout(CREATE_TIMEOUT);
        let cluster = context.create_stream(config).await?.info().await?.cluster.clone();
        let leader =
            cluster.and_then(|cluster| cluster.leader).context("the stream has no leader")?;
        let index: usize = leader.trim_start_matches("node").parse()?;
        ports.get(index).copied().with_context(|| format!("leader {leader} is not in --ports"))
    }

    async fn connect(port: u16) -> Result<Self> {
        Ok(Self(jetstream::new(async_nats::connect(format!("127.0.0.1:{port}")).await?)))
    }

    async fn write_value(&self, value: Bytes) -> Result<()> {
        self.0.publish(STREAM_NAME, value).await?.await?;
        Ok(())
    }

    async fn count_stored_writes(&self) -> Result<u64> {
        Ok(self.0.get_stream(STREAM_NAME).await?.cached_info().state.messages)
    }
}
