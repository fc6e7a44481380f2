//! Record commands of shells that share a credential and a home directory, without worker names.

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
get_put_version() { "$BINARY" record put shared "$KEY" "$@" | tr -dc 0-9; }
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
async fn one_shell_reads_and_writes_in_any_order() {
    assert_outputs(&[
        ("get_record; get_record; put_record 1; get_record; put_record 2", "0 0 0 0 0 2"),
        (
            "run_record list shared; get_record; put_record 1; get_record; put_record 2; put_record 3",
            "0 0 0 0 0 0 3",
        ),
        ("for _ in 1 2 3; do put_record $(($(get_value | cat) + 1)); done", "0 0 0 3"),
        ("claim_record --hold 0s; claim_record; put_record 1", "0 0 0 1"),
        // Neither an ambiguous version nor workers that have ended lock the shell out.
        ("get_record; (get_record; put_record 1); put_record 2; get_record; put_record 3", "0 0 0 2 0 0 3"),
        ("(claim_record --hold 0s); (claim_record --hold 0s); (claim_record; put_record 1)", "0 0 0 0 1"),
    ])
    .await;
}

#[tokio::test]
async fn shell_does_not_write_with_another_workers_version() {
    // The subshell is the other worker. `exec` is what a shell may do with its last command.
    assert_outputs(&[
        (
            "v=$(get_put_version 1); get_record; (put_record other --expect $v; get_record); put_record late",
            "0 0 0 2 other",
        ),
        (
            r#"get_record; (put_record other --expect any; exec "$BINARY" record get shared $KEY >/dev/null); put_record late"#,
            "0 0 2 other",
        ),
        (
            "claim_record --hold 0s; (claim_record; put_record other); get_record; put_record late; put_record late",
            "0 0 0 0 2 2 other",
        ),
        (
            "claim_record --hold 0s; (get_record; put_record other); get_record; put_record late",
            "0 0 0 0 2 other",
        ),
        ("(get_value | cat >/dev/null); (put_record other --expect any); put_record late", "0 5 other"),
    ])
    .await;
}

#[tokio::test]
async fn concurrent_shells_lose_no_increment() {
    let script = r#"
        increment_counter() {
            for _ in $(seq 100); do
                [ "$(put_record $(($(get_value | cat) + 1)))" = "0 " ] && return
            done
        }
        for _ in 1 2 3; do (for _ in 1 2 3 4; do increment_counter; done) & done; wait"#;
    assert_outputs(&[(script, "12")]).await;
}
