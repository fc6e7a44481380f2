//! Many or stalled clients. Each case returns its measurement and whether its result was right.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use realmlog_client::{Client, Connection, ConnectionOptions};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Fixture;
use super::operations::check_all;
use super::probe::{Measurement, Probe};

const POSTS_PER_CLIENT: usize = 3;
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);
const STALL_DURATION: Duration = Duration::from_secs(10);
const FILE_LIMIT: u64 = 1_024;

impl Fixture {
    pub async fn upload_posts(
        self: Arc<Self>,
        probe: Probe,
        is_leader: bool,
    ) -> Result<(Measurement, bool)> {
        raise_file_limit()?;
        let (organization, body) =
            (self.federation.organization(0), Bytes::from(vec![1; MAX_BODY_BYTES]));
        let leader = organization.wait_for_leader().await?;
        let node = organization.nodes().iter().find(|node| (node.id() == leader.id()) == is_leader);
        let node = node.context("the station has no such node")?;
        let (realm, client_count) = (self.realm, self.scale_count(500));
        let upload = async |_| {
            let options = ConnectionOptions {
                retry_timeout: UPLOAD_TIMEOUT,
                ..ConnectionOptions::new([node.client_url()])
            };
            let client = Client::new(Connection::new(options)?, self.owner.credential());
            let post = async |_| {
                let (client, body) = (client.clone(), body.clone());
                let post =
                    async move { client.post_message(realm, realm.get_root_circle(), body).await };
                Ok(tokio::spawn(post).await??.receipt.header.realm == realm)
            };
            check_all((0..POSTS_PER_CLIENT).map(post)).await
        };
        let upload_all = async {
            let first_count = self.owner.get_head(realm).await?.event_count;
            check_all((0..client_count).map(upload)).await?;
            let added_count = self.owner.get_head(realm).await?.event_count - first_count;
            Ok(added_count as usize == client_count * POSTS_PER_CLIENT)
        };
        probe.measure(upload_all).await
    }

    pub async fn leave_responses_unread(
        self: Arc<Self>,
        probe: Probe,
    ) -> Result<(Measurement, bool)> {
        for _ in 0..self.scale_count(16).max(4) {
            self.owner
                .post_message(self.realm, self.realm.get_root_circle(), vec![b'x'; MAX_BODY_BYTES])
                .await?;
        }
        let token = self.owner.credential().create_read_token(UPLOAD_TIMEOUT);
        let requests = ["subscription", "events"].map(|route| {
            let path = format!("/v1/realms/{}/{route}", self.realm);
            (format!("GET {path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n"), 1_000)
        });
        probe.measure(self.stall_requests(requests)).await
    }

    pub async fn hold_connections(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        for node in self.federation.organization(0).nodes() {
            let process = node.get_process_id().and_then(|id| Pid::from_raw(id as i32));
            let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
            prlimit(Some(process.context("a node has exited")?), Resource::Nofile, limit)?;
        }
        let (length, sent) = (2 * MAX_BODY_BYTES, "x".repeat(MAX_BODY_BYTES));
        let upload = format!("POST /v1/batch HTTP/1.1\r\ncontent-length: {length}\r\n\r\n{sent}");
        probe.measure(self.stall_requests([(String::new(), 2_000), (upload, 256)])).await
    }

    /// Sends each request on that many connections to each node of the station, and reads nothing.
    /// Returns whether all nodes still run.
    async fn stall_requests(&self, requests: [(String, usize); 2]) -> Result<bool> {
        raise_file_limit()?;
        let (organization, mut clients) = (self.federation.organization(0), JoinSet::new());
        for (request, count) in requests.map(|(request, count)| (Bytes::from(request), count)) {
            for node in organization.nodes().iter().cycle().take(3 * self.scale_count(count)) {
                let (mut socket, request) =
                    (TcpStream::connect(node.listen_addresses().client).await?, request.clone());
                clients.spawn(async move {
                    // The node may close the connection before it has read the request.
                    let _ = socket.write_all(&request).await;
                    socket
                });
            }
        }
        sleep(STALL_DURATION / self.divisor as u32).await;
        Ok(organization.nodes().iter().all(|node| node.is_running()))
    }
}

fn raise_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(prlimit(None, Resource::Nofile, Rlimit { current: maximum, maximum }).map(drop)?)
}
