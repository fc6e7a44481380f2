//! Runs the binary, and checks a federation against what a writer was told.

use std::path::Path;
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use realmlog_client::files::read_json_file;
use realmlog_client::{Client, Committed, EventQuery};
use realmlog_protocol::{Action, RealmId, Role};
use realmlog_testkit::{FederationOptions, LocalFederation, OperatorClient, retry_until_ok};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub const BINARY: &str = env!("CARGO_BIN_EXE_realmlog");
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn start_federation(organization_count: usize, node_count: usize) -> LocalFederation {
    LocalFederation::start(FederationOptions::new(BINARY), organization_count, node_count)
        .await
        .unwrap()
}

/// Runs commands in a temporary working directory that is also the realmlog home directory.
pub struct Cli(TempDir);

impl Cli {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn directory(&self) -> &Path {
        self.0.path()
    }

    /// Builds a command from `arguments`, which are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).current_dir(self.directory()).kill_on_drop(true);
        command.env("REALMLOG_HOME", self.directory()).env("TMPDIR", self.directory());
        command
            .env("REALMLOG_PASSPHRASE", "a passphrase for tests")
            .env_remove("REALMLOG_KEEP_DATA");
        command
    }

    /// Runs a command that must succeed, and returns its JSON output.
    pub async fn run_json(&self, arguments: &str) -> Value {
        let output = self.build_command(arguments).arg("--json").output().await.unwrap();
        assert!(output.status.success(), "{arguments}: {}", format_output(&output));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Signs the member list of `federation` for the key in `key_file`, and returns the option of
    /// `station recover` that names it.
    pub fn sign_members(&self, federation: &LocalFederation, key_file: &str) -> String {
        federation.save_consortium_files(self.directory()).unwrap();
        let key: Value = read_json_file(&self.directory().join(key_file)).unwrap();
        let id = key["certificate_id"].as_str().unwrap();
        let mut command =
            self.build_command(&format!("consortium sign-members {id} --output {id}.json"));
        let output = command.as_std_mut().output().unwrap();
        assert!(output.status.success(), "{}", format_output(&output));
        format!("--members {id}.json")
    }

    pub async fn assert_failure(&self, arguments: &str, expected_text: &str) {
        assert_failure(&mut self.build_command(arguments), expected_text).await;
    }
}

pub async fn assert_failure(command: &mut Command, expected_text: &str) {
    let output = command.output().await.unwrap();
    let text = format_output(&output);
    assert!(!output.status.success() && text.contains(expected_text), "{command:?}: {text}");
}

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// Creates a realm at the station of `owner`'s organization, with `member` as a writer.
pub async fn create_shared_realm(owner: &Client, member: &Client) -> RealmId {
    let realm = owner.create_realm("shared", owner.credential().organization_id()).await.unwrap();
    let added = owner
        .add_member(realm, realm.get_root_circle(), member.credential().identity(), Role::Writer)
        .await
        .unwrap();
    member.wait_for_commit(realm, added.commit_number).await.unwrap();
    realm
}

/// Posts numbered messages through the SDK until it is finished. A failed write fails the test.
pub struct BackgroundWriter {
    realm: RealmId,
    is_finished: Arc<AtomicBool>,
    committed_count: watch::Receiver<usize>,
    task: JoinHandle<Vec<Committed>>,
}

impl BackgroundWriter {
    pub fn start(client: &Client, realm: RealmId) -> Self {
        let is_finished = Arc::new(AtomicBool::new(false));
        let (count_sender, committed_count) = watch::channel(0);
        let (client, task_is_finished) = (client.clone(), is_finished.clone());
        let task = tokio::spawn(async move {
            let mut receipts = Vec::new();
            while !task_is_finished.load(Ordering::Relaxed) {
                let content = receipts.len().to_string();
                receipts.push(
                    client.post_message(realm, realm.get_root_circle(), content).await.unwrap(),
                );
                count_sender.send_replace(receipts.len());
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            receipts
        });
        Self { realm, is_finished, committed_count, task }
    }

    /// Waits until several more messages have committed.
    pub async fn wait_for_progress(&mut self) {
        let target = *self.committed_count.borrow() + 5;
        self.committed_count.wait_for(|&count| count >= target).await.expect("a write failed");
    }

    /// Stops writing and asserts that `reader` sees exactly the confirmed messages, in order.
    pub async fn finish_and_verify(self, reader: &Client) {
        self.is_finished.store(true, Ordering::Relaxed);
        let receipts = self.task.await.unwrap();
        let expected = receipts
            .iter()
            .enumerate()
            .map(|(number, receipt)| (receipt.get_cursor(), Some(number.to_string())));
        let expected: Vec<_> = expected.collect();
        let min_commit = receipts.last().map(|receipt| receipt.commit_number);
        // A body may arrive after its commit.
        let comparison = retry_until_ok(TIMEOUT, || async {
            let (mut query, mut actual) =
                (EventQuery { min_commit, ..EventQuery::default() }, Vec::new());
            loop {
                let page = reader.list_events(self.realm, &query).await?;
                let posts = page.events.iter().filter(|event| event.action == Action::MessagePost);
                actual.extend(posts.map(|post| {
                    (
                        post.cursor,
                        post.content
                            .as_ref()
                            .and_then(|content| content.as_text())
                            .map(str::to_owned),
                    )
                }));
                query.after = Some(page.cursor);
                if !page.has_more {
                    ensure!(actual == expected, "the log has {actual:?}; expected {expected:?}");
                    return Ok(());
                }
            }
        });
        comparison.await.unwrap();
    }
}

/// Waits until all `nodes` report the same head of `realm`.
pub async fn wait_for_equal_heads(nodes: &[OperatorClient], realm: RealmId) {
    let comparison = retry_until_ok(TIMEOUT, || async {
        let mut heads = Vec::new();
        for node in nodes {
            heads.push(node.get_head(realm).await?);
        }
        ensure!(
            heads.iter().all(|head| head.is_some() && *head == heads[0]),
            "the heads differ: {heads:#?}"
        );
        Ok(())
    });
    comparison.await.unwrap();
}

/// Returns whether a file in `directory` holds `text`.
pub fn has_text(directory: &Path, text: &str) -> bool {
    let mut contents = std::fs::read_dir(directory)
        .unwrap()
        .filter_map(|file| std::fs::read(file.ok()?.path()).ok());
    contents.any(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
}
