//! `realmlog demo`.

use std::fs;

use realmlog_crypto::sha256;
use realmlog_protocol::limits::MAX_BODY_BYTES;

use crate::support::Cli;

#[tokio::test]
async fn demo_returns_a_file_byte_for_byte_and_removes_its_data() {
    let mut lines: Vec<Vec<u8>> =
        (0..1500).map(|index| format!("line {}", index / 2).into()).collect();
    lines.extend([
        b"carriage return\r".into(),
        vec![0xFF, 0, 0x1B],
        b" ".into(),
        vec![b'x'; MAX_BODY_BYTES],
    ]);
    let cli = Cli::new();
    fs::write(cli.directory().join("input"), lines.join(&b"\n\n"[..])).unwrap();

    let report = cli.run_json("demo --input input").await;

    let expected_output = [lines.join(&b'\n'), vec![b'\n']].concat();
    assert_eq!(report["output_sha256"], sha256(&expected_output).to_string());
    assert_eq!(report["input_event_count"], lines.len());
    assert_eq!(report["node_process_count"], 9);
    assert_eq!(report["revoked_event_refused"], true);
    let digests = report["state_digests"].as_array().unwrap();
    assert_eq!(digests, &vec![digests[0].clone(); 3]);
    assert_eq!(fs::read_dir(cli.directory()).unwrap().count(), 1);
}

#[tokio::test]
async fn demo_accepts_a_file_without_lines() {
    let cli = Cli::new();
    fs::write(cli.directory().join("input"), "\n\n").unwrap();
    let report = cli.run_json("demo --input input").await;
    assert_eq!(report["output_sha256"], sha256(b"").to_string());
    assert_eq!(report["revoked_event_refused"], true);
}

#[tokio::test]
async fn demo_names_an_unusable_input() {
    let cli = Cli::new();
    cli.assert_failure("demo --input absent", "cannot read absent").await;
    fs::write(cli.directory().join("input"), format!("\n{}", "x".repeat(MAX_BODY_BYTES + 1)))
        .unwrap();
    cli.assert_failure("demo --input input", "body_too_large: line 2").await;
}
