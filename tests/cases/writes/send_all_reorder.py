"""One lost response makes the Rust SDK's `send_all` commit [delete k, put k] in reverse order, which deletes k.

The retry is cut to the reduced send window, so it holds the delete without the put. The station can refuse an
overtaken event only if its successors are in the same request.
"""

from harness import (
    IS_CONTROL,
    FaultProxy,
    build_rust_client,
    create_organization,
    fail_first_batch,
    run_case,
    run_cli,
    run_json,
    run_program,
)

SOURCE = r"""
use realmlog_client::protocol::{Action, ExpectedVersion};
use realmlog_client::{Client, Connection, ConnectionOptions, Draft};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let (pair_count, value_length): (usize, usize) = (arguments[3].parse().unwrap(), arguments[4].parse().unwrap());
    let client = Client::from_file(Connection::new(ConnectionOptions::new([&arguments[1]]))?, "alpha.json")?;
    let (realm, circle) = client.resolve_circle(&arguments[2]).await?;
    let (mut drafts, expected) = (Vec::new(), ExpectedVersion::Any);
    for index in 0..pair_count {
        let text = format!("key-{index:03}");
        let key = client.hash_record_key(realm, circle, &text).await?;
        drafts.push(Draft::new(circle, Action::RecordDelete { key, expected, override_hold: false }, ""));
        drafts.push(client.create_record_draft(realm, circle, &text, vec![b'x'; value_length], expected).await?);
    }
    let results = client.send_all(realm, drafts).await?;
    for (index, pair) in results.chunks(2).enumerate() {
        let put = pair[1].as_ref().expect("the put commits").get_cursor();
        if let Ok(delete) = &pair[0] {
            println!("key-{index:03}: delete committed at {}, the put behind it at {put}", delete.get_cursor());
        }
    }
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("send_all_reorder", SOURCE)
    (node,) = create_organization("alpha", worker_threads=None)
    descriptions, has_passed = [], True
    for realm, pair_count, value_length in (("large", 1, 100_000), ("small", 60, 20)):
        run_cli("realm", "create", realm, "-c", "alpha")
        proxy = FaultProxy(node, fail_first_batch(None if IS_CONTROL else "drop_response"))
        output = run_program([program, proxy.url, realm, pair_count, value_length])
        record_count = len(run_json("record", "list", realm, "-c", "alpha")["records"])
        has_passed &= record_count == pair_count
        descriptions.append(
            f"{record_count} of {pair_count} records with values of {value_length} bytes exist ({output or 'no delete committed'})"
        )
    return has_passed, "; ".join(descriptions)


run_case(run_scenario, "after send_all of [delete k, put k] pairs whose puts all have receipts, every record exists")
