"""`create_realm` and `explain_action` do not wait for the renewal of a grant that has expired in use.

The agent's grant expires, the clients start their calls, and `grant renew` replaces the file 2 s later. In the control the
renewal precedes the calls.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_rust_client,
    build_typescript_command,
    create_realm,
    run_case,
    run_cli,
)

EXPECTED = "like post_message, create_realm waits up to 10 s for the renewal and succeeds"
PYTHON_SOURCE = """
async def get_outcome(call):
    try:
        result = await call
        return f"allowed={result['allowed']}" if isinstance(result, dict) else "succeeded"
    except realmlog.RealmlogError as error:
        return error.code

async def main():
    print("null", flush=True)
    await asyncio.to_thread(input)
    async with realmlog.connect(credential="worker.json") as client:
        circle = await client.open_circle("project")
        print("null", flush=True)
        await asyncio.to_thread(input)
        calls = {"post": circle.post_message("hello"), "create_realm": client.create_realm("python"),
                 "explain": circle.explain_action("message.post")}
        print(json.dumps(dict(zip(calls, await asyncio.gather(*map(get_outcome, calls.values()))))), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
console.log("null");
await once(process.stdin, "data");
const client = realmlog.connect(undefined, "worker.json");
const circle = await client.openCircle("project");
console.log("null");
await once(process.stdin, "data");
const calls = [circle.postMessage("hello"), client.createRealm("typescript"), circle.explainAction("message.post")];
const describeResult = (result) => ("allowed" in result ? `allowed=${result.allowed}` : "succeeded");
const [post, create_realm, explain] = await Promise.all(calls.map((call) => call.then(describeResult, (error) => error.code)));
console.log(JSON.stringify({ post, create_realm, explain }));
process.exit(0);
"""
RUST_SOURCE = """
use realmlog_client::{Client, Connection, Contexts, Result};

fn describe_result<T>(result: Result<T>) -> String {
    result.map_or_else(|error| error.code().to_string(), |_| "succeeded".to_owned())
}

fn wait_for_next_step() {
    println!("null");
    std::io::stdin().read_line(&mut String::new()).expect("standard input is readable");
}

#[tokio::main]
async fn main() -> Result<()> {
    wait_for_next_step();
    let options = Contexts::load_default()?.get("alpha")?.load_connection_options()?;
    let client = Client::from_file(Connection::new(options)?, "worker.json")?;
    let (realm, circle) = client.resolve_circle("project").await?;
    wait_for_next_step();
    let station = client.credential().organization_id();
    let (post, creation) = tokio::join!(client.post_message(realm, circle, "hello"), client.create_realm("rust", station));
    println!(r#"{{"post": "{}", "create_realm": "{}"}}"#, describe_result(post), describe_result(creation));
    Ok(())
}
"""


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    commands = {
        "Python": build_python_command(PYTHON_SOURCE),
        "TypeScript": build_typescript_command(TYPESCRIPT_SOURCE),
        "Rust": [build_rust_client("create-realm", RUST_SOURCE)],
    }
    # Loading a client program can take longer than the grant's lifetime.
    clients = {name: SteppedClient(command, f"{name}.log") for name, command in commands.items()}
    for client in clients.values():
        client.read_result()
    run_cli("grant", "issue", "worker", "--action", "any", "--lifetime", "8s", "-o", "worker.json")
    expiry_time = time.monotonic() + 9
    for client in clients.values():
        client.run_step()
    time.sleep(max(expiry_time - time.monotonic(), 0))
    if IS_CONTROL:
        run_cli("grant", "renew", "worker.json", "--lifetime", "1h")
    for client in clients.values():
        client.start_step()
    time.sleep(2)
    run_cli("grant", "renew", "worker.json", "--lifetime", "1h")
    results = {name: client.read_result() for name, client in clients.items()}
    assert all(result["post"] == "succeeded" for result in results.values()), results
    return all(result["create_realm"] == "succeeded" for result in results.values()), results


run_case(run_scenario, EXPECTED)
