"""Controls the test federation, and injects faults between a client and its node."""

import json
import os
import signal
import subprocess
from contextlib import aclosing, asynccontextmanager, contextmanager

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import realmlog


def run_cli(*arguments):
    return json.loads(
        subprocess.check_output([os.environ["REALMLOG_BINARY"], *arguments, "--json"])
    )


@contextmanager
def kill_leader():
    """Kill the leader of organization alpha, and restart it after the block."""
    leaders = []
    while not leaders:
        nodes = run_cli("dev", "status")["organizations"][0]["nodes"]
        leaders = [node for node in nodes if node["role"] == "leader"]
    os.kill(leaders[0]["process_id"], signal.SIGKILL)
    try:
        yield
    finally:
        run_cli("dev", "up")


@contextmanager
def expect_error(code):
    with pytest.raises(realmlog.RealmlogError) as raised:
        yield raised
    assert raised.value.code == code, raised.value


async def read_log(circle, action_type):
    """Return the circle's events of `action_type` that precede a newly committed marker."""
    marker = await circle.post_message("marker")
    events = []
    async with aclosing(circle.subscribe()) as subscription:
        while (event := await anext(subscription)).event_id != marker.event_id:
            if event.action["type"] == action_type:
                events.append(event)
    return events


class Proxy:
    """Forwards the requests of `self.circle`. Each queued handler intercepts one request."""

    def __init__(self, client, circle):
        self.upstream_client = client
        self.upstream_circle = circle
        self.handlers = {}
        self.batches = []

    @asynccontextmanager
    async def serve(self):
        async with (
            aiohttp.ClientSession() as self.session,
            RawTestServer(self.handle_request) as server,
        ):
            connection = realmlog.Connection([str(server.make_url(""))])
            async with realmlog.Client(connection, self.upstream_client.credential) as self.client:
                self.circle = self.client.get_circle(
                    self.upstream_circle.realm_id, self.upstream_circle.id
                )
                await self.circle.get_head((await self.upstream_circle.get_head())["commit_number"])
                yield self

    async def handle_request(self, request):
        body = await request.read()
        route = request.path.rsplit("/", 1)[1]
        if route == "batch":
            self.batches.append(body)

        async def forward_request():
            url = self.upstream_client.connection.endpoints[0] + request.raw_path
            async with self.session.request(
                request.method,
                url,
                data=body or None,
                headers=request.headers,
                raise_for_status=True,
            ) as response:
                return await response.read()

        handlers = self.handlers.get(route)
        return web.Response(
            body=await (handlers.pop(0)(forward_request) if handlers else forward_request())
        )
