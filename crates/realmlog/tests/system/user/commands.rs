//! The commands of people and agents, and the tutorial.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::Project;
use crate::support::{BINARY, Cli, TIMEOUT};

pub async fn assert_exit_status(
    cli: &Cli,
    arguments: &str,
    expected_status: i32,
    expected_code: &str,
) {
    let output = cli.build_command(arguments).arg("--json").output().await.unwrap();
    let error: Value = serde_json::from_slice(&output.stderr).unwrap_or_default();
    assert_eq!(
        (output.status.code(), error["error"]["code"].as_str()),
        (Some(expected_status), Some(expected_code)),
        "{arguments}: {output:?}"
    );
}

pub fn assert_private_file(cli: &Cli, name: &str) {
    assert_eq!(
        fs::metadata(cli.directory().join(name)).unwrap().permissions().mode() & 0o777,
        0o600
    );
}

async fn read_stdout(command: &mut Command) -> Vec<u8> {
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    output.stdout
}

#[tokio::test]
async fn tutorial_commands_work() {
    let blocks = include_str!("../../../../../docs/tutorial.md").split("```sh\n").skip(1);
    let script: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    let (_ports, cli) = (crate::dev::DEV_PORTS.lock().await, Cli::new());
    let search_path = format!(
        "{}:{}",
        Path::new(BINARY).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let mut shell = Command::new("bash");
    shell
        .args(["-euxo", "pipefail", "-c", &script])
        .current_dir(cli.directory())
        .kill_on_drop(true);
    let result = tokio::time::timeout(
        2 * TIMEOUT,
        shell.env("PATH", search_path).env("REALMLOG_HOME", cli.directory()).output(),
    )
    .await;
    // Stops the nodes if the script failed before its last command.
    cli.build_command("dev down").output().await.unwrap();
    let output = result.unwrap().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    for expected in
        ["task-1 = done", "failing link: translator", "stored by alpha", "error: grant_revoked"]
    {
        assert!(text.contains(expected), "{expected}: {text}");
    }
}

#[tokio::test]
async fn failures_have_stable_exit_statuses() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    cli.run_json("record put shared/tasks key value --hold 1h").await;
    for (arguments, status, code) in [
        ("whoami --context nobody", 2, "invalid_request"),
        ("key generate alice.json", 2, "invalid_request"),
        ("circle create shared/tasks", 2, "invalid_request"),
        ("post shared --file missing.txt", 2, "invalid_request"),
        ("realm close shared -c bob", 3, "insufficient_role"),
        ("post shared/private text -c bob", 4, "not_found"),
        ("record get shared/tasks absent", 4, "not_found"),
        ("record put shared/tasks key value --expect absent", 5, "version_conflict"),
        ("record delete shared/tasks key -c bob", 5, "record_held"),
        ("explain shared member.leave", 5, "last_owner"),
    ] {
        assert_exit_status(&cli, arguments, status, code).await;
    }
    project.federation.organization(0).node(0).kill().unwrap();
    assert_exit_status(&cli, "post shared text --retry-timeout 0s", 6, "station_unavailable").await;
    let output =
        cli.build_command("post shared text -c bob --retry-timeout 0s").output().await.unwrap();
    assert_eq!(output.status.code(), Some(7), "{output:?}");
}

#[tokio::test]
async fn invitation_names_the_content_that_it_would_open() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let carol = project.federation.organization(0).enroll_person("carol").await.unwrap();
    cli.run_json("circle create shared/private/inner").await;
    cli.run_json("post shared text").await;
    cli.run_json("record put shared/private key value").await;
    cli.assert_failure("invite carol shared/private/inner", r#"["shared", "shared/private"];"#)
        .await;
    cli.assert_failure("invite carol shared shared/private/inner", r#"["shared/private"];"#).await;
    assert!(carol.list_realms().await.unwrap().is_empty());
    cli.run_json("invite carol shared/private shared --role reader").await;
    let circles = &cli.run_json("invite carol shared/private/inner").await["circles"];
    assert_eq!(
        (&circles[1]["added_role"], &circles[2]["added_role"]),
        (&Value::Null, &json!("writer"))
    );
}

#[tokio::test]
async fn members_messages_and_realms_are_managed_by_name() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let carol =
        project.federation.organization(0).enroll_person("carol@example.org").await.unwrap();
    project.add_context(&cli, "carol", &carol);
    cli.run_json("circle create shared/private/inner").await;
    for expected in [json!(["reader", "reader", "writer"]), json!([null, null, null])] {
        let result = cli.run_json("invite carol@example.org shared/private/inner").await;
        assert_eq!(
            Value::from_iter(
                result["circles"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .map(|circle| circle["added_role"].clone())
            ),
            expected
        );
    }
    cli.assert_failure("post shared/private/inner first -c carol", "realm accept").await;
    cli.run_json("realm accept shared -c carol").await;
    let posted = cli.run_json("post shared/private/inner first -c carol").await;
    let event_id = posted["event_id"].as_str().unwrap();
    cli.run_json(&format!("message edit shared {event_id} second -c carol")).await;
    let edit = cli
        .run_json(&format!("tail shared --count 1 --after {}", posted["cursor"].as_str().unwrap()))
        .await;
    assert_eq!(
        (&edit["content"]["text"], &edit["author"]["person_name"]),
        (&json!("second"), &json!("carol@example.org"))
    );
    cli.run_json(&format!("message redact shared/private/inner {event_id}")).await;
    assert_eq!(
        cli.run_json(&format!("events shared --id {event_id}")).await["event"]["body_status"],
        "redacted"
    );

    cli.run_json("member set-role shared/private/inner carol@example.org reader").await;
    assert_exit_status(&cli, "post shared/private/inner text -c carol", 3, "insufficient_role")
        .await;
    cli.run_json("member leave shared -c carol").await;
    cli.run_json("realm remove-organization shared beta").await;
    assert_eq!(cli.run_json("member list shared").await["members"].as_array().unwrap().len(), 1);

    cli.run_json("realm close shared").await;
    cli.run_json("realm create next --predecessor shared").await;
    assert_eq!(
        cli.run_json("realm show next").await["settings"]["predecessor"]["realm"],
        json!(project.realm)
    );
    assert_eq!(cli.run_json("status").await["node"]["is_ready"], true);
}

#[tokio::test]
async fn content_is_exact_in_pipes_and_escaped_in_text() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let bytes = Vec::from_iter(0..=u8::MAX);
    fs::write(cli.directory().join("binary"), &bytes).unwrap();
    cli.run_json("record put shared/tasks key --file binary").await;
    assert_eq!(read_stdout(&mut cli.build_command("record get shared/tasks key")).await, bytes);

    assert_exit_status(&cli, "post --no-such-option", 2, "invalid_request").await;

    let hostile = "\x1b[2J\u{9b}\u{202e}text";
    fs::write(cli.directory().join("lines"), format!("first\r\n\n{hostile}\n")).unwrap();
    assert_eq!(cli.run_json("post shared --lines --file lines").await["event_count"], 2);
    project.alice.create_circle(project.realm, project.tasks, hostile).await.unwrap();
    for arguments in [
        "events shared",
        "events shared --json",
        "circle list shared",
        "tail shared/ --from-start --count 4",
    ] {
        let text = String::from_utf8(read_stdout(&mut cli.build_command(arguments)).await).unwrap();
        assert!(text.contains("[2J") && !text.contains(['\x1b', '\u{9b}', '\u{202e}']), "{text:?}");
    }
}

#[tokio::test]
async fn completion_offers_contexts_and_safe_circle_names() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    project
        .alice
        .create_circle(project.realm, project.realm.get_root_circle(), "t$(x)")
        .await
        .unwrap();
    for (words, expected) in [("post shared/t", "shared/tasks\n"), ("whoami --context b", "bob\n")]
    {
        let mut command = cli.build_command(&format!("-- realmlog {words}"));
        assert_eq!(
            read_stdout(command.env("REALMLOG_COMPLETE", "fish")).await,
            expected.as_bytes()
        );
    }
    let script = read_stdout(&mut cli.build_command("completions bash")).await;
    assert!(String::from_utf8(script).unwrap().contains("REALMLOG_COMPLETE"));
}

#[tokio::test]
async fn lines_in_utf16_are_refused_and_nothing_is_posted() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let bytes = "\u{feff}first\r\nsecond\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    fs::write(cli.directory().join("lines"), Vec::from_iter(bytes)).unwrap();

    assert_exit_status(&cli, "post shared --lines --file lines", 2, "invalid_request").await;

    assert_eq!(cli.run_json("events shared --action message.post").await["events"], json!([]));
}

#[tokio::test]
async fn lines_from_an_open_pipe_are_posted_as_they_arrive() {
    let project = Project::start(1).await;
    let mut subscription =
        project.alice.subscribe(project.realm, project.create_live_query(None).await);
    let cli = project.create_cli();
    let mut command = cli.build_command("post shared --lines --file -");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();

    for (input, expected) in [("\u{feff}first\r\n", "first"), ("\r\nsecond\n", "second")] {
        child.stdin.as_mut().unwrap().write_all(input.as_bytes()).await.unwrap();
        let event =
            tokio::time::timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
        assert_eq!(super::get_text(&event), expected);
    }

    assert_eq!(child.wait_with_output().await.unwrap().stdout, b"committed 2 messages\n");
}

#[tokio::test]
async fn write_needs_a_version_if_reads_cannot_be_remembered() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    fs::write(cli.directory().join("record-versions"), "not a directory").unwrap();
    cli.run_json("record put shared key first --expect absent").await;
    cli.run_json("record get shared key").await;
    assert_exit_status(&cli, "record put shared key second", 2, "invalid_request").await;
    cli.run_json("record put shared key second --expect any").await;
}
