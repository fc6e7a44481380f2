"""Starts nginx and HAProxy in front of a node, with only the settings that they require."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

NGINX_TEMPORARY_PATHS = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]


def build_nginx_configuration(listen: str, upstream: str) -> str:
    paths = " ".join(f"{kind}_temp_path {kind};" for kind in NGINX_TEMPORARY_PATHS)
    return f"""
        daemon off; master_process off; pid nginx.pid;
        events {{}}
        http {{
            access_log off; {paths}
            server {{ listen {listen}; location / {{ proxy_pass http://{upstream}; }} }}
        }}
    """


def build_haproxy_configuration(listen: str, upstream: str) -> str:
    timeouts = "timeout connect 5s\ntimeout client 50s\ntimeout server 50s"
    return f"listen realmlog\nmode http\n{timeouts}\nbind {listen}\nserver node {upstream}\n"


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def run_proxy(name: str, upstream_url: str, directory: Path) -> Iterator[str]:
    """Yield the proxy's URL."""
    program = name.partition("-")[0]
    binary = shutil.which(program, path=f"{os.environ['PATH']}:/usr/sbin")
    if binary is None:
        pytest.skip(f"skipping the proxy cases: {program} is not installed")
    # A bound socket that does not listen reserves the port, and the proxy can still bind it.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        listen, upstream = f"127.0.0.1:{port}", upstream_url.removeprefix("http://")
        path = directory / "proxy.conf"
        if program == "nginx":
            option = " http2" if name == "nginx-http2" else ""
            path.write_text(build_nginx_configuration(listen + option, upstream))
            command = [binary, "-e", "stderr", "-p", str(directory), "-c", str(path)]
        else:
            path.write_text(build_haproxy_configuration(listen, upstream))
            command = [binary, "-db", "-f", str(path)]
        with subprocess.Popen(command) as process:
            try:
                while not is_listening(port):
                    assert process.poll() is None, f"{command} exited"
                    time.sleep(0.01)
                yield f"http://{listen}"
            finally:
                process.kill()
