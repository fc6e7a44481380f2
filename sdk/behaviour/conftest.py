"""Fixtures: a local federation of 2 organizations, and one adapter process per SDK."""

from collections.abc import Iterator

import pytest

from runner import ADAPTER_COMMANDS, Adapter, run_cli


@pytest.fixture(scope="session")
def federation(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("REALMLOG_HOME", str(tmp_path_factory.mktemp("home")))
        for name in ("CONTEXT", "ENDPOINTS", "CREDENTIAL", "CA_CERTIFICATE"):
            patch.delenv(f"REALMLOG_{name}", raising=False)
        try:
            assert "result" in run_cli(["dev", "up", "--organizations", "2", "--nodes", "1"])
            yield
        finally:
            run_cli(["dev", "down"])


@pytest.fixture(autouse=True)
def restart_killed_nodes(federation: None, request: pytest.FixtureRequest) -> Iterator[None]:
    yield
    case = getattr(request.node, "callspec", None) and request.node.callspec.params.get("case")
    if case and any(step["call"] == "kill_nodes" for step in case["steps"]):
        assert "result" in run_cli(["dev", "up"])


@pytest.fixture(scope="session")
def adapters(federation: None) -> Iterator[dict[str, Adapter]]:
    adapters = {sdk: Adapter(command) for sdk, command in ADAPTER_COMMANDS.items()}
    yield adapters
    for adapter in adapters.values():
        adapter.stop_process()
