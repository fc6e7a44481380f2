//! Puts of distinct 16-byte keys through etcd's gRPC API.
//!
//! The few message fields in use are declared here, so that building needs no `protoc`.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use prost::Message;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;

use crate::write_load::Store;

#[derive(Message)]
struct PutRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(uint64, tag = "3")]
    revision: u64,
}

pub struct Connection(Channel);

impl Connection {
    async fn call_method<Response: Message + Default + 'static>(
        &self,
        path: &'static str,
        request: impl Message + 'static,
    ) -> Result<Response> {
        let mut client = tonic::client::Grpc::new(self.0.clone());
        client.ready().await?;
        let (request, path) = (tonic::Request::new(request), PathAndQuery::from_static(path));
        Ok(client.unary(request, path, tonic_prost::ProstCodec::default()).await?.into_inner())
    }

    async fn get_status(&self) -> Result<StatusResponse> {
        self.call_method("/etcdserverpb.Maintenance/Status", ()).await
    }
}

impl Store for Connection {
    type Settings = ();

    async fn find_leader(ports: &[u16], _: ()) -> Result<u16> {
        for &port in ports {
            let status = Self::connect(port, ()).await?.get_status().await?;
            if status.leader == status.header.member_id {
                return Ok(port);
            }
        }
        bail!("no etcd node on ports {ports:?} is the leader")
    }

    async fn connect(port: u16, _: ()) -> Result<Self> {
        Ok(Self(Channel::from_shared(format!("http://127.0.0.1:{port}"))?.connect().await?))
    }

    fn get_batch_size(&self) -> usize {
        1
    }

    async fn write_batch(&self, value: Bytes) -> Result<()> {
        let key = rand::random::<[u8; 16]>().to_vec();
        self.call_method("/etcdserverpb.KV/Put", PutRequest { key, value }).await
    }

    async fn count_stored_writes(&self) -> Result<u64> {
        // An empty store has revision 1.
        self.get_status()
            .await?
            .header
            .revision
            .checked_sub(1)
            .context("the status has no revision")
    }
}
