"""An empty setting must not fall back to the current context."""

import pytest

import realmlog


@pytest.mark.parametrize("name", ["CONTEXT", "CREDENTIAL", "ENDPOINTS", "CA_CERTIFICATE", "HOME"])
def test_empty_variable_is_refused(name, monkeypatch, tmp_path):
    monkeypatch.setenv("REALMLOG_HOME", str(tmp_path))
    monkeypatch.setenv("REALMLOG_ENDPOINTS", "http://127.0.0.1:1")
    monkeypatch.setenv("REALMLOG_CREDENTIAL", str(tmp_path / "missing.json"))
    monkeypatch.setenv(f"REALMLOG_{name}", "")
    with pytest.raises(realmlog.RealmlogError, match=f"REALMLOG_{name}.* is empty"):
        realmlog.connect()


@pytest.mark.parametrize("name", ["context", "credential"])
def test_empty_argument_is_refused(name, monkeypatch, tmp_path):
    monkeypatch.setenv("REALMLOG_HOME", str(tmp_path))
    with pytest.raises(realmlog.RealmlogError, match="is empty"):
        realmlog.connect(**{name: ""})
