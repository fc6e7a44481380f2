"""Fixtures: one local federation of 3 organizations with 3 nodes each, and its people."""

import pytest
from support import Proxy, run_cli

import realmlog


@pytest.fixture(scope="session")
def federation(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("REALMLOG_HOME", str(tmp_path_factory.mktemp("home")))
        for name in ("CONTEXT", "ENDPOINTS", "CREDENTIAL", "CA_CERTIFICATE"):
            patch.delenv(f"REALMLOG_{name}", raising=False)
        try:
            run_cli("dev", "up")
            yield
        finally:
            run_cli("dev", "down")


@pytest.fixture
async def alice(federation):
    async with realmlog.connect("alice@alpha") as client:
        yield client


@pytest.fixture
async def circle(alice, request):
    realm = await alice.create_realm(request.node.name)
    return await realm.create_circle("tasks")


@pytest.fixture
async def proxy(alice, circle):
    async with Proxy(alice, circle).serve() as proxy:
        yield proxy
