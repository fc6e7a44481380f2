//! `realmlog dev`.

use std::time::Duration;

use realmlog_client::Contexts;
use realmlog_server::data_lock::DataLock;
use tokio::sync::Mutex;

use crate::support::{Cli, create_shared_realm};

/// Held while a test has a `dev` federation. Another one could take the ports of a stopped node.
pub static DEV_PORTS: Mutex<()> = Mutex::const_new(());

/// Stops the detached nodes even if the test fails.
struct DevGuard<'a>(&'a Cli);

impl Drop for DevGuard<'_> {
    fn drop(&mut self) {
        let _ = self.0.build_command("dev down").into_std().output();
    }
}

#[tokio::test]
async fn dev_federation_keeps_its_data_until_it_is_removed() {
    let (_ports, cli) = (DEV_PORTS.lock().await, Cli::new());
    let _guard = DevGuard(&cli);
    let load_contexts = || Contexts::load(&cli.directory().join("contexts.toml")).unwrap();
    cli.run_json("dev up --organizations 2 --nodes 1").await;
    let [alice, bob] = ["alice@alpha", "bob@beta"]
        .map(|name| load_contexts().get(name).unwrap().create_client().unwrap());
    let realm = create_shared_realm(&alice, &bob).await;
    cli.assert_failure("dev up --organizations 3", "another size").await;
    cli.assert_failure("server --config dev/alpha-0", "in use by another process").await;

    assert_eq!(cli.run_json("dev down --keep-data").await["stopped_node_count"], 2);
    assert_eq!(cli.run_json("dev status").await["organizations"][0]["nodes"][0]["role"], "stopped");
    assert_eq!(cli.run_json("dev up").await["organizations"][0]["nodes"][0]["role"], "leader");
    let committed = bob.post_message(realm, realm.get_root_circle(), "hello").await.unwrap();
    assert_eq!(committed.commit_number, 2);

    assert_eq!(cli.run_json("dev down").await["stopped_node_count"], 2);
    assert!(!cli.directory().join("dev").exists());
    assert_eq!(load_contexts().iter().count(), 0);
}

#[tokio::test]
async fn dev_up_restarts_a_node_whose_process_is_still_ending() {
    let (_ports, cli) = (DEV_PORTS.lock().await, Cli::new());
    let _guard = DevGuard(&cli);
    cli.run_json("dev up --organizations 1 --nodes 1").await;
    cli.run_json("dev down --keep-data").await;
    let data_lock = DataLock::acquire(&cli.directory().join("dev/alpha-0/data")).unwrap();
    let release_lock = async move {
        tokio::time::sleep(Duration::from_millis(500)).await;
        drop(data_lock);
    };

    let (status, ()) = tokio::join!(cli.run_json("dev up"), release_lock);

    assert_eq!(status["organizations"][0]["nodes"][0]["role"], "leader");
}
