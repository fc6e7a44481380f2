"""Send load until SIGTERM, then read every node's logs. Print each request and its answer.

A position is `4096 * commit number + entry index`. Ids and hashes are cut to 64 bits.
"""

import argparse
import asyncio
import json
import random
import signal
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from hashlib import sha256
from itertools import product
from pathlib import Path
from typing import Any

from realmlog import Client, Connection, Credential, InvalidResponseError, RealmlogError
from realmlog.circle import create_record_action
from realmlog.connection import Request
from realmlog.proofs import verify_commit_signature, verify_inclusion
from realmlog.protocol import RECORD_BODY, compute_record_version, hash_record_key
from realmlog.submission import Draft, Failure, Submission, sign_draft, submit_once
from realmlog.types import Event, parse_content, parse_event
from topology import (
    EXCLUDED_ORGANIZATION,
    ORGANIZATION_BY_NODE,
    ORGANIZATIONS,
    STATION_NODES,
    Record,
    get_body_prefix,
    get_url,
)


def write_record(kind: str, **fields: object) -> None:
    print(json.dumps({"type": kind, "time": time.monotonic(), **fields}))


def hash_content(content: bytes | None) -> str | None:
    return None if content is None else sha256(content).hexdigest()[:16]


def summarize_event(event: Event) -> tuple[int, str, str | None]:
    return compute_record_version(event.cursor), event.event_id[:16], hash_content(event.content)


def summarize_head(head: Record) -> Record:
    return {"commit": head["commit_number"], "digest": head["state_digest"][:16]}


def format_cursor(position: int) -> str:
    return f"{position // 4096}.{position % 4096}"


@dataclass
class Signer:
    """A `member` and its agents are in private circles, a `guest` only in root circles."""

    organization: str
    role: str
    client: Client

    def __post_init__(self) -> None:
        self.authorization = f"Bearer {self.client.credential.create_read_token(7200)}"

    def list_circles(self, realm: str) -> list[str]:
        if self.role == "member" and self.organization != EXCLUDED_ORGANIZATION[realm]:
            return ["root", "private"]
        return [] if self.role == "outsider" else ["root"]

    def describe_access(self, realm: str) -> Record:
        grant = self.client.credential.grant_id[:16]
        return {"realm": realm, "grant": grant, "circles": self.list_circles(realm)}


class Recorder:
    def __init__(self, options: argparse.Namespace, tasks: asyncio.TaskGroup) -> None:
        def connect(name: str, indexes: list[int]) -> Connection:
            urls = [get_url(options.hosts.split(","), index) for index in indexes]
            authority = options.key_directory / name / "client-ca.pem"
            return Connection(urls, ca_certificate=authority, request_timeout=6, retry_timeout=90)

        self.random = random.Random(options.seed)
        self.tasks = tasks
        self.stopped = asyncio.Event()
        self.nodes = [connect(name, [index]) for index, name in enumerate(ORGANIZATION_BY_NODE)]
        self.pools = {name: connect(name, list(indexes)) for name, indexes in STATION_NODES.items()}
        self.operator_tokens = {
            name: (options.key_directory / f"{name}-node/identity/operator.token").read_text()
            for name in ORGANIZATIONS
        }
        self.persons: dict[tuple[str, str], Signer] = {}
        for name, role in product(ORGANIZATIONS, ("member", "guest", "outsider")):
            credential = Credential.load(options.directory / f"{name}-{role}.json")
            self.persons[name, role] = Signer(name, role, Client(self.pools[name], credential))
        self.agents: list[Signer] = []
        self.batches: list[tuple[Signer, list[Submission]]] = []
        self.circle_ids: dict[tuple[str, str], str] = {}
        self.realms: dict[str, Record] = {}
        self.realm_names: dict[str, str] = {}

    async def create_realm(self, realm: str) -> None:
        owner = self.persons[realm, "member"]
        root = await owner.client.create_realm(realm)
        circles = {"root": root, "private": await root.create_circle("private")}
        # A node that has replayed only these commits does not know the other members.
        for _ in range(100):
            await root.post_message("before the memberships")
        for person in self.persons.values():
            for name in person.list_circles(realm) if person is not owner else []:
                last = await circles[name].add_member(person.client.credential.identity)
        self.circle_ids |= {(realm, name): circle.id for name, circle in circles.items()}
        self.realm_names[root.id] = realm
        path, query = f"/v1/realms/{root.id}/circles", {"min_commit": last.commit_number}
        pool = self.pools[realm]
        listing = await pool.fetch_json(Request(path, query, None, owner.authorization))
        self.realms[realm] = {
            "basis": listing["head"],
            "secret": listing["circles"][0]["secret"],
            "station": await pool.get_station(last.receipt["certificate"]["station_certificate"]),
            "start": last.commit_number * 4096 + 4095,
        }

    def list_nodes(self, organization: str) -> list[int]:
        """Omit one node in every other 8 s period, because followers without reads apply late."""
        indexes, period = list(STATION_NODES[organization]), int(time.monotonic() / 8)
        if period % 2:
            del indexes[period // 2 % len(indexes)]
        return indexes

    def choose_node(self, signer: Signer) -> int:
        return self.random.choice(self.list_nodes(signer.organization))

    def sign_event(
        self, signer: Signer, realm: str, circle: str, key: str | None = None, expected: int = 0
    ) -> Submission:
        length = min(int(40 * self.random.paretovariate(1.3)), 30_000)
        value = (get_body_prefix(realm, circle) + self.random.randbytes(length).hex()).encode()
        draft = Draft(self.circle_ids[realm, circle], {"type": "message.post"}, value)
        if key:
            hashed_key = hash_record_key(self.realms[realm]["secret"], key)
            draft.action = create_record_action("record.put", hashed_key, expected or "absent")
            draft.content = RECORD_BODY.encode({"key": key, "value": value})
        basis = self.realms[realm]["basis"]
        event = sign_draft(signer.client.credential, self.circle_ids[realm, "root"], basis, draft)
        fields = {"circle": circle, "key": key, "expected": expected, "hash": hash_content(value)}
        write_record("event", event=event.event_id[:16], **fields, **signer.describe_access(realm))
        return event

    def record_receipt(self, event_id: str, receipt: Record, fields: Record) -> None:
        header = receipt["header"]
        realm = self.realm_names[header["realm"]]
        state, is_verified = self.realms[realm], False
        with suppress(InvalidResponseError):
            verify_inclusion(receipt, event_id)
            verify_commit_signature(header, receipt["certificate"], state["station"])
            is_verified = True
        head = {"commit_number": header["number"], "state_digest": header["state_digest"]}
        if header["number"] > state["basis"]["commit_number"]:
            state["basis"] = head
        position = header["number"] * 4096 + receipt["entry_index"]
        fields |= summarize_head(head)
        write_record("receipt", realm=realm, position=position, is_verified=is_verified, **fields)

    async def submit_batch(self, node: int, batch: list[Submission]) -> bool:
        """Make one attempt, and return whether every outcome is final."""
        start, is_final = time.monotonic(), True
        for event, outcome in zip(batch, await submit_once(self.nodes[node], batch), strict=True):
            fields = {"event": event.event_id[:16], "node": node, "start": start}
            if isinstance(outcome, Failure):
                error = outcome.error
                is_permanent = outcome.status != "unknown" and not error.retryable
                is_final &= is_permanent
                fields |= {"status": outcome.status, "code": error.code}
                write_record("write_error", is_permanent=is_permanent, **fields)
            else:
                self.record_receipt(event.event_id, outcome, fields)
        return is_final

    async def read_realm(
        self, signer: Signer, node: int, realm: str, kind: str, **query: Any
    ) -> Record | None:
        """Make one attempt to read a `record`, `page` or `final_page`."""
        realm_id = self.circle_ids[realm, "root"]
        route = f"circles/{realm_id}/record" if kind == "record" else "events"
        fields = {"node": node, "start": time.monotonic(), **signer.describe_access(realm), **query}
        if "after" in query:
            query["after"] = format_cursor(query["after"])
        request = Request(f"/v1/realms/{realm_id}/{route}", query, None, signer.authorization)
        try:
            response = json.loads(await self.nodes[node].send_once(request))
        except RealmlogError as error:
            write_record("read_error", code=error.code, is_permanent=not error.retryable, **fields)
            return None
        if kind == "record":
            record = response["record"] or {"version": 0, "value": None}
            fields["version"] = record["version"]
            fields["hash"] = hash_content(parse_content(record["value"]))
        else:
            cursor = response["cursor"]
            fields["events"] = [summarize_event(parse_event(view)) for view in response["events"]]
            fields["through"] = compute_record_version(cursor) if cursor else fields["after"]
            fields["has_more"] = response["has_more"]
        write_record(kind, **summarize_head(response["head"]), **fields)
        return fields

    def choose_min_commit(self, realm: str) -> int | None:
        return self.realms[realm]["basis"]["commit_number"] if self.random.random() < 0.5 else None

    async def read_page(self, signer: Signer, node: int, realm: str) -> None:
        age = int(self.random.paretovariate(0.5))
        state, min_commit = self.realms[realm], self.choose_min_commit(realm)
        after = max(state["start"], (state["basis"]["commit_number"] - age) * 4096 - 1)
        await self.read_realm(
            signer, node, realm, "page", after=after, limit=30, min_commit=min_commit
        )

    async def post_batch(self, signer: Signer, realm: str) -> None:
        circles = self.random.choices(signer.list_circles(realm), k=self.random.randint(1, 9))
        batch = [self.sign_event(signer, realm, circle) for circle in circles]
        self.batches.append((signer, batch))
        if self.random.random() < 0.05:
            self.tasks.create_task(self.submit_batch(self.choose_node(signer), batch))
        if not await self.submit_batch(self.choose_node(signer), batch):
            await self.submit_batch(self.choose_node(signer), batch)

    def choose_recent_index(self, length: int) -> int:
        return -int(length ** self.random.random())

    async def repeat_batch(self) -> None:
        if self.batches:
            signer, batch = self.batches[self.choose_recent_index(len(self.batches))]
            await self.submit_batch(self.choose_node(signer), batch)

    async def update_record(self) -> None:
        name, realm = self.random.choices(ORGANIZATIONS, k=2)
        signer, key = self.persons[name, "member"], f"key-{int(self.random.paretovariate(1))}"
        node, min_commit = self.choose_node(signer), self.choose_min_commit(realm)
        read = await self.read_realm(signer, node, realm, "record", key=key, min_commit=min_commit)
        if read:
            batch = [self.sign_event(signer, realm, "root", key, read["version"])]
            self.batches.append((signer, batch))
            await self.submit_batch(self.choose_node(signer), batch)

    async def probe_access(self) -> None:
        """Read and write as any person or agent, whether or not it has the right."""
        signer = self.random.choice(list(self.persons.values()))
        if self.agents and self.random.random() < 0.5:
            signer = self.agents[self.choose_recent_index(len(self.agents))]
        realm = self.random.choice(ORGANIZATIONS)
        self.tasks.create_task(self.read_page(signer, self.choose_node(signer), realm))
        event = self.sign_event(signer, realm, self.random.choice(("root", "private")))
        await self.submit_batch(self.choose_node(signer), [event])

    async def grant_and_revoke(self) -> None:
        """Revoke an active agent. Then submit events that it signed earlier at every node."""
        name, realm = self.random.choices(ORGANIZATIONS, k=2)
        issuer = self.persons[name, "member"].client
        try:
            credential = await issuer.delegate_agent(
                "agent",
                circles=[issuer.get_circle(realm_id) for realm_id in self.realm_names],
                actions=["message.post", "read"],
                lifetime=7200,
                include_descendants=True,
            )
        except RealmlogError as error:
            write_record("control_error", code=error.code)
            return
        agent = Signer(name, "member", Client(self.pools[name], credential))
        self.agents.append(agent)
        self.tasks.create_task(self.post_batch(agent, realm))
        if self.random.random() < 0.2:
            return
        after = self.realms[realm]["basis"]["commit_number"] * 4096 + 4095
        subscription = self.tasks.create_task(self.follow_realm(agent, realm, after))
        nodes = [*self.list_nodes(name), self.random.choice(self.list_nodes(realm))]
        events = [self.sign_event(agent, realm, "root") for _ in nodes]
        await asyncio.sleep(self.random.expovariate(8))
        write_record("revocation_request", grant=credential.grant_id[:16])
        try:
            await issuer.revoke_grant(credential.grant_id)
            write_record("revocation", grant=credential.grant_id[:16])
        except RealmlogError as error:
            write_record("control_error", code=error.code)
        for node, event in zip(nodes, events, strict=True):
            self.tasks.create_task(self.submit_batch(node, [event]))
            self.tasks.create_task(self.read_page(agent, node, realm))
        await asyncio.sleep(3)
        subscription.cancel()

    async def follow_realm(self, signer: Signer, realm: str, after: int) -> None:
        circle = signer.client.get_circle(self.circle_ids[realm, "root"])
        fields = {"start": time.monotonic(), **signer.describe_access(realm)}
        try:
            async for event in circle.subscribe(format_cursor(after), all_circles=True):
                entry = summarize_event(event)
                write_record("delivery", after=after, through=entry[0], events=[entry], **fields)
                after = entry[0]
        except RealmlogError as error:
            write_record("read_error", code=error.code, is_permanent=not error.retryable, **fields)

    async def poll_heads(self, node: int) -> None:
        token = self.operator_tokens[ORGANIZATION_BY_NODE[node]].strip()
        request = Request("/operator/heads", authorization=f"Bearer {token}")
        while True:
            with suppress(RealmlogError):
                for head in json.loads(await self.nodes[node].send_once(request)):
                    if realm := self.realm_names.get(head["realm"]):
                        write_record("head", node=node, realm=realm, **summarize_head(head))
            await asyncio.sleep(0.2)

    async def read_final_logs(self, node: int) -> None:
        signer = self.persons[ORGANIZATION_BY_NODE[node], "member"]
        for realm, state in self.realms.items():
            query = {"after": state["start"], "min_commit": state["basis"]["commit_number"]}
            while page := await self.read_realm(signer, node, realm, "final_page", **query):
                query["after"] = page["through"]
                if not page["has_more"]:
                    break

    async def send_load(self, rate: float, send: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while not self.stopped.is_set():
            self.tasks.create_task(send())
            await asyncio.sleep(self.random.expovariate(rate))


async def record_history(options: argparse.Namespace) -> None:
    async with asyncio.TaskGroup() as observer_group:
        async with asyncio.TaskGroup() as load:
            recorder = Recorder(options, load)
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, recorder.stopped.set)
            await asyncio.gather(*map(recorder.create_realm, ORGANIZATIONS))
            # A read without `min_commit` may be denied until the node has the memberships.
            await asyncio.sleep(3)
            node_indexes = range(len(recorder.nodes))
            observers = [observer_group.create_task(recorder.poll_heads(i)) for i in node_indexes]
            for name, realm in product(ORGANIZATIONS, repeat=2):
                reader = recorder.persons[name, "guest" if name == realm else "member"]
                write_record("subscription", **reader.describe_access(realm))
                subscription = recorder.follow_realm(reader, realm, recorder.realms[realm]["start"])
                observers.append(observer_group.create_task(subscription))
                post = partial(recorder.post_batch, recorder.persons[name, "member"], realm)
                load.create_task(recorder.send_load(options.rate / 9, post))
            load.create_task(recorder.send_load(options.rate / 5, recorder.repeat_batch))
            load.create_task(recorder.send_load(options.rate / 3, recorder.update_record))
            load.create_task(recorder.send_load(options.rate / 2, recorder.probe_access))
            load.create_task(recorder.send_load(options.rate / 15, recorder.grant_and_revoke))
        await asyncio.sleep(5)
        await asyncio.gather(*map(recorder.read_final_logs, node_indexes))
        for observer in observers:
            observer.cancel()
    for connection in (*recorder.nodes, *recorder.pools.values()):
        await connection.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True)
    parser.add_argument("--key-directory", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="holds the credential files")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--rate", type=float, default=60, help="batches of 1 to 9 posts per second")
    asyncio.run(record_history(parser.parse_args()))
