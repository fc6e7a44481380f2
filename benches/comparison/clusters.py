"""Three-node etcd and NATS JetStream clusters on loopback, with default settings."""

import contextlib
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from .programs import start_process

NODE_COUNT = 3
LOG_TAIL_LENGTH = 2000


def build_etcd_flags(index, client_port, peer_ports, data_directory):
    client_url = f"http://127.0.0.1:{client_port}"
    peer_urls = [f"http://127.0.0.1:{port}" for port in peer_ports]
    return {
        "name": f"node{index}",
        "data-dir": data_directory,
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": peer_urls[index],
        "initial-advertise-peer-urls": peer_urls[index],
        "initial-cluster": ",".join(f"node{peer}={url}" for peer, url in enumerate(peer_urls)),
    }


def build_jetstream_flags(index, client_port, peer_ports, data_directory):
    peer_urls = [f"nats://127.0.0.1:{port}" for port in peer_ports]
    return {
        "name": f"node{index}",
        "jetstream": "true",
        "store_dir": data_directory,
        "addr": "127.0.0.1",
        "port": client_port,
        "cluster_name": "comparison",
        "cluster": peer_urls[index],
        "routes": ",".join(peer_urls[:index] + peer_urls[index + 1 :]),
    }


def find_free_ports(count):
    with contextlib.ExitStack() as stack:
        listeners = (socket.create_server(("127.0.0.1", 0)) for _ in range(count))
        return [stack.enter_context(listener).getsockname()[1] for listener in listeners]


@contextlib.contextmanager
def start_cluster(server, build_flags, node_cpus, parent_directory):
    """Starts one `server` with empty data per element of `node_cpus`. Yields the client ports."""
    ports = find_free_ports(2 * NODE_COUNT)
    client_ports, peer_ports = ports[:NODE_COUNT], ports[NODE_COUNT:]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        log_path = directory / "servers.log"
        log = stack.enter_context(log_path.open("a"))
        for index, cpus in enumerate(node_cpus):
            flags = build_flags(index, client_ports[index], peer_ports, directory / f"node{index}")
            command = [server, *(f"--{name}={value}" for name, value in flags.items())]
            stack.enter_context(start_process(command, cpus, stdout=log, stderr=log))
        try:
            yield client_ports
        except subprocess.CalledProcessError:
            print(log_path.read_text()[-LOG_TAIL_LENGTH:], file=sys.stderr)
            raise
