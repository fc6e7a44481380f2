//! Record commands of shells that share a credential and a home directory.

use tokio::process::Command;

use super::Project;
use crate::support::{BINARY, Cli};

/// Each function but `get_value` prints its command's exit status.
const SHELL_FUNCTIONS: &str = r#"
run_record() { "$BINARY" record "$@" >/dev/null; printf '%s ' $?; }
get_record() { run_record get shared "$KEY"; }
put_record() { run_record put shared "$KEY" "$@"; }
claim_record() { run_record claim shared "$KEY" "$@"; }
get_value() { "$BINARY" record get shared "$KEY"; }
as_worker() { REALMLOG_WORKER=$1 "${@:2}"; }
"#;

/// Runs `script` on a new record with the value 0, and returns its output and the final value.
async fn run_script(cli: &Cli, key: &str, script: &str) -> String {
    cli.run_json(&format!("record put shared {key} 0")).await;
    let mut command = Command::new("bash");
    command.arg("-c").arg(format!("{SHELL_FUNCTIONS}{script}\nget_value"));
    command.env("REALMLOG_HOME", cli.directory()).env("BINARY", BINARY).env("KEY", key);
    let output = command.env_remove("REALMLOG_WORKER").output().await.unwrap();
    String::from_utf8(output.stdout).unwrap()
}

async fn assert_outputs(cases: &[(&str, &str)]) {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    for (index, (script, expected)) in cases.iter().enumerate() {
        assert_eq!(run_script(&cli, &format!("key-{index}"), script).await, *expected, "{script}");
    }
}

#[tokio::test]
async fn named_worker_reads_and_writes_in_any_order() {
    let cases = [
        ("get_record; get_record; put_record 1; get_record; put_record 2", "0 0 0 0 0 2"),
        ("for _ in 1 2 3; do put_record $(($(get_value | cat) + 1)); done", "0 0 0 3"),
        ("claim_record --hold 0s; claim_record; put_record 1", "0 0 0 1"),
        // Polling, with another worker's write between two reads.
        (
            "(get_record); as_worker b put_record 1; (get_record); claim_record; put_record 2",
            "0 0 0 0 0 2",
        ),
        // Last, because this listing shows the records of any later script as absent.
        (
            "run_record list shared; get_record; put_record 1; get_record; put_record 2; put_record 3",
            "0 0 0 0 0 0 3",
        ),
    ];
    let scripts = cases.map(|(script, _)| format!("export REALMLOG_WORKER=a; {script}"));
    let outputs = cases.map(|(_, output)| output);
    assert_outputs(&Vec::from_iter(scripts.iter().map(String::as_str).zip(outputs))).await;
}

#[tokio::test]
async fn write_after_a_read_of_an_unknown_worker_needs_a_version() {
    assert_outputs(&[
        ("put_record 1; put_record 2", "0 0 2"),
        (
            "get_record; put_record 1; run_record delete shared $KEY; claim_record; put_record 2 --expect any",
            "0 2 2 2 0 2",
        ),
        ("claim_record; claim_record --extend; put_record 1", "0 2 2 0"),
        // Only one of the two commands has the name.
        ("as_worker a get_record; put_record 1", "0 2 0"),
        (
            "get_record; as_worker a put_record 1; as_worker a get_record; as_worker a put_record 2",
            "0 2 0 0 2",
        ),
        ("get_record; as_worker a claim_record; as_worker a put_record 1; as_worker a claim_record", "0 5 5 0 0"),
        // A power loss has damaged the files.
        (
            r#"as_worker a get_record; truncate -s 0 "$REALMLOG_HOME"/record-versions/*; as_worker a put_record 1"#,
            "0 2 0",
        ),
    ])
    .await;
}

#[tokio::test]
async fn worker_remembers_a_conditional_write_of_an_unread_record() {
    let create_record = "run_record delete shared $KEY; as_worker a put_record 1 --expect absent";
    assert_outputs(&[
        (
            &format!("{create_record}; as_worker b put_record 2; as_worker a put_record 3"),
            "0 0 0 5 2",
        ),
        (&format!("{create_record}; as_worker a put_record 2; put_record 3"), "0 0 0 0 3"),
        ("as_worker a put_record 1; as_worker b put_record 2; as_worker a put_record 3", "0 0 0 3"),
    ])
    .await;
}

#[tokio::test]
async fn read_that_the_files_could_not_store_is_not_forgotten() {
    // Each temporary file leads to a full device.
    let script = r#"
        cd "$REALMLOG_HOME"/record-versions
        for name in $(printf '%02x.new ' $(seq 0 255)); do ln -s /dev/full $name; done
        as_worker a get_record; as_worker a put_record 1; rm *.new; as_worker a put_record 1"#;
    assert_outputs(&[(script, "0 2 2 0")]).await;
}

#[tokio::test]
async fn claim_requires_the_value_that_the_worker_last_saw() {
    let finish_task = "as_worker b put_record done; claim_record";
    let scripts = [
        "claim_record --hold 0s; get_record",
        "get_record; put_record todo",
        "get_record; claim_record --hold 0s",
    ]
    .map(|steps| format!("export REALMLOG_WORKER=a; {steps}; {finish_task}; put_record late"));
    assert_outputs(&scripts.each_ref().map(|script| (script.as_str(), "0 0 0 5 5 done"))).await;
}

#[tokio::test]
async fn concurrent_shells_lose_no_increment() {
    let script = r#"
        increment_counter() {
            for _ in $(seq 100); do
                [ "$(put_record $(($(get_value | cat) + 1)))" = "0 " ] && return
            done
        }
        for name in a b c; do (for _ in 1 2 3 4; do as_worker $name increment_counter; done) & done; wait"#;
    assert_outputs(&[(script, "12")]).await;
}
