"""SDK clients of two organizations write through recoveries that lose commits. The record is checked against the final log."""

import collections
import json
import os
import random
import signal
import time
from pathlib import Path

from harness import Organization, build_python_command, create_realm, log_progress, run_case, run_cli, start_process, run_python_client
from harness.partitions import partitioned_nodes, start_peer_proxy

SEED = int(os.getenv("SEED", 1))
CLIENT = """
import os, random, time
name, urls, realms = sys.argv[1], sys.argv[2].split(","), sys.argv[3:]
output = open(f"{name}.jsonl", "w", buffering=1)
write = lambda **fields: print(json.dumps(fields), file=output)

async def run_worker(client, index):
    for serial in range(10**9):
        if os.path.exists("stop"):
            return
        realm, tag = random.choice(realms), f"{name}-{index}-{serial}"
        circle, kind, start = client.get_circle(realm), random.choice(["post", "keyed_post", "pay", "keyed_pay", "update", "audit"]), time.time()
        async def pay(transaction):
            keys = random.sample(["a", "b", "c", "d", "e", "f"], 2)
            values = []
            for key in keys:
                values.append(int((await transaction.get_record(key)).text))
                await asyncio.sleep(random.choice([0, 0, 0, 0, 0, 0, 0.05, 0.5, 6 * (random.random() < 0.3)]))
            transaction.put_record(keys[0], str(values[0] - 1))
            transaction.put_record(keys[1], str(values[1] + 1))
            transaction.post_message(tag)
        fields = {}
        for attempt in range(40 if "keyed" in kind else 1):
            try:
                if kind.endswith("post"):
                    fields = {"cursor": (await circle.post_message(tag, idempotency_key=tag if "keyed" in kind else None)).cursor}
                elif kind.endswith("pay"):
                    result = await circle.run_transaction(pay, idempotency_key=tag if "keyed" in kind else None)
                    fields = {"cursor": result.committed.operations[-1].cursor}
                elif kind == "update":
                    record = await circle.get_record("chain")
                    await asyncio.sleep(random.choice([0, 0, 0, 0.3, 8 * (random.random() < 0.3)]))
                    updated = await circle.update_record(record, f"{tag} {record.text.split()[0]}")
                    fields = {"version": updated.version} if updated else {"error": "conflict"}
                else:
                    records = await circle.list_records()
                    fields = {"sum": sum(int(it.text) for it in records if len(it.key) == 1)}
                break
            except realmlog.RealmlogError as error:
                fields = {"error": "unknown_outcome" if fields.get("error") == "unknown_outcome" else error.code, "message": str(error)[:300]}
                await asyncio.sleep(0.2)
        write(kind=kind, tag=tag, realm=realm, start=start, end=time.time(), **fields)
        await asyncio.sleep(random.random() * 0.3)

async def follow_realm(client, realm):
    while True:
        write(kind="subscribe", realm=realm)
        try:
            async for event in client.get_circle(realm).subscribe():
                write(kind="event", realm=realm, id=event.event_id, cursor=event.cursor)
        except realmlog.RealmlogError as error:
            write(kind="stream_error", realm=realm, code=error.code)
            await asyncio.sleep(0.5)

async def main():
    clients = [await realmlog.Client(realmlog.Connection(urls, retry_timeout=timeout), f"{name}.json").__aenter__() for timeout in (60, 60, 3)]
    streams = [asyncio.create_task(follow_realm(clients[1], realm)) for realm in realms]
    await asyncio.gather(*(run_worker(clients[index % 3], index) for index in range(15)))
    await asyncio.sleep(8)
    os._exit(0)

asyncio.run(main())
"""
READER = """
async def main():
    async with realmlog.Client(realmlog.Connection(sys.argv[2].split(",")), f"{sys.argv[1]}.json") as client:
        page = await client.get_circle(sys.argv[3]).list_events(limit=10**6)
        print(json.dumps([[it.event_id, it.cursor, it.action["type"], (it.content or b"").decode(errors="replace")] for it in page.events]))

asyncio.run(main())
"""


strip = lambda cursor: (int(cursor.split(".")[0]) % 10**6, cursor.split(".")[1])


def run_scenario():
    random.seed(SEED)
    counts = [(1, 1), (1, 3), (3, 3)][SEED % 3]
    alpha = Organization("alpha", counts[0], prepare_node=start_peer_proxy if counts[0] == 1 else None)
    beta = Organization("beta", counts[1], prepare_node=start_peer_proxy if counts[0] == 1 else None)
    realms = [create_realm(f"realm{index}", "alpha", "beta") for index in range(2)]
    for realm in realms:
        for key in "abcdef":
            run_cli("record", "put", realm, key, "100", "-c", "alpha")
        run_cli("record", "put", realm, "chain", "start", "-c", "alpha")
    time.sleep(2)
    alpha.nodes[0].run_command("station", "backup", "0.backup")
    get_urls = lambda organization: ",".join(node.url for node in organization.nodes)
    clients = [start_process(build_python_command(CLIENT, it.name, get_urls(it), *realms), f"{it.name}-client.log") for it in (alpha, beta)]
    losses, backup = [], "0.backup"
    for index in range(1, 5):
        time.sleep(random.uniform(4, 8))
        if random.random() < 0.6:
            backup = f"{index}.backup"
            alpha.nodes[0].retry_command("station", "backup", backup)
        time.sleep(1)
        start = time.time()
        if counts[0] == 1:
            partitioned_nodes.append(alpha.nodes[0])
        else:
            beta.stop_servers()
        time.sleep(random.choice([0, 0.3, 2]))
        for node in alpha.nodes:
            node.process.send_signal(signal.SIGKILL)
        end = time.time()
        alpha.restore_backup(backup)
        partitioned_nodes.clear()
        if counts[0] > 1:
            beta.start_servers()
        alpha.recover_station()
        losses.append((start - 2, end + 1))
        log_progress(f"recovery {index} took {time.time() - end:.1f} s")
    time.sleep(8)
    Path("stop").touch()
    for client in clients:
        client.wait(150)
    problems, counter = [], collections.Counter()
    logs = {realm: json.loads(run_python_client(READER, "alpha", get_urls(alpha), realm)) for realm in realms}
    cursors = collections.defaultdict(list)
    for realm, log in logs.items():
        if json.loads(run_python_client(READER, "beta", get_urls(beta), realm)) != log:
            problems.append("the logs differ")
        previous = "start"
        for _, cursor, action, text in log:
            if action == "message.post":
                cursors[text].append(cursor)
            elif " " in text and "-" in text.split()[0][2:]:
                tag, parent = text.split()
                tag = tag[max(tag.find("alpha"), tag.find("beta")):]
                cursors[tag].append(cursor)
                if parent != previous:
                    problems.append(f"{tag} at {cursor} follows {parent}, expected {previous}")
                previous = tag
    for name in ("alpha", "beta"):
        streams = {}
        for item in map(json.loads, Path(f"{name}.jsonl").read_text().splitlines()):
            kind = item["kind"]
            counter[name, kind, item.get("error") or item.get("code")] += 1
            if kind == "subscribe":
                streams[item["realm"]] = []
            elif kind == "event":
                streams[item["realm"]].append([item["id"], item["cursor"]])
            elif kind == "audit":
                if item.get("sum", 600) != 600:
                    problems.append(item)
            elif kind != "stream_error":
                found = cursors[item["tag"]]
                may_be_lost = any(start < item["end"] < end for start, end in losses)
                if len(found) > 1 or (found and item.get("error") not in (None, "unknown_outcome")):
                    problems.append((item, found))
                elif "error" not in item and (not found or strip(item.get("cursor", found[0])) != strip(found[0])):
                    counter["lost"] += 1
                    if not may_be_lost:
                        problems.append((item, found))
        for realm, events in streams.items():
            if events != [it[:2] for it in logs[realm]]:
                problems.append(f"the last stream of {name} has {len(events)} events, and the log {len(logs[realm])}")
    print("SUMMARY", losses, sorted(counter.items(), key=str))
    return not problems, f"{len(problems)} problems: {problems[:6]}"


run_case(run_scenario, "no problem")
