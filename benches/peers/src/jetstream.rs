//! Acknowledged publishes to one file-backed NATS JetStream stream with three replicas.

use std::time::Duration;

use anyhow::{Context, Result};
use async_nats::jetstream::{self, stream};
use bytes::Bytes;
use jetstream_extra::batch_publish::BatchPublishExt;
use jetstream_extra::batch_publish_fast::FastPublishExt;

use crate::write_load::Store;

const STREAM_NAME: &str = "events";
/// A node without a metadata leader does not answer the request that creates the stream.
const CREATE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, clap::Args)]
pub struct Batching {
    #[arg(long, value_enum)]
    method: Method,
    /// Messages per batch.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    batch_size: u16,
}

/// How the messages of a batch are published.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Method {
    /// Asynchronously, with an acknowledgement for each.
    Async,
    /// As an atomic batch, which needs nats-server 2.12.
    Atomic,
    /// As a fast-ingest batch, which needs nats-server 2.14.
    Fast,
}

pub struct Connection(jetstream::Context, Batching);

impl Store for Connection {
    type Settings = Batching;

    /// Expects the server at index `N` of `ports` to be named `nodeN`.
    async fn find_leader(ports: &[u16], batching: Batching) -> Result<u16> {
        let config = stream::Config {
            name: STREAM_NAME.into(),
            subjects: vec![STREAM_NAME.into()],
            storage: stream::StorageType::File,
            num_replicas: ports.len(),
            allow_atomic_publish: batching.method == Method::Atomic,
            allow_batch_publish: batching.method == Method::Fast,
            ..Default::default()
        };
        let Self(mut context, _) = Self::connect(ports[0], batching).await?;
        context.set_timeout(CREATE_TIMEOUT);
        let cluster = context.create_stream(config).await?.info().await?.cluster.clone();
        let leader =
            cluster.and_then(|cluster| cluster.leader).context("the stream has no leader")?;
        let index: usize = leader.trim_start_matches("node").parse()?;
        ports.get(index).copied().with_context(|| format!("leader {leader} is not in --ports"))
    }

    async fn connect(port: u16, batching: Batching) -> Result<Self> {
        Ok(Self(jetstream::new(async_nats::connect(format!("127.0.0.1:{port}")).await?), batching))
    }

    fn get_batch_size(&self) -> usize {
        self.1.batch_size.into()
    }

    async fn write_batch(&self, value: Bytes) -> Result<()> {
        let Self(context, Batching { method, batch_size }) = self;
        match method {
            Method::Async => {
                let mut acknowledgements = Vec::new();
                for _ in 0..*batch_size {
                    acknowledgements.push(context.publish(STREAM_NAME, value.clone()).await?);
                }
                for acknowledgement in acknowledgements {
                    acknowledgement.await?;
                }
            }
            Method::Atomic => {
                let mut batch = context.batch_publish().ack_first(false).build();
                for _ in 1..*batch_size {
                    batch.add(STREAM_NAME, value.clone()).await?;
                }
                batch.commit(STREAM_NAME, value).await?;
            }
            Method::Fast => {
                let mut batch = context.fast_publish().flow(*batch_size).build()?;
                for _ in 1..*batch_size {
                    batch.add(STREAM_NAME, value.clone()).await?;
                }
                batch.commit(STREAM_NAME, value).await?;
            }
        }
        Ok(())
    }

    async fn count_stored_writes(&self) -> Result<u64> {
        Ok(self.0.get_stream(STREAM_NAME).await?.cached_info().state.messages)
    }
}
