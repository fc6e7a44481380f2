"""A key rotation during the upload of a volume leaves that volume in the store, where no redaction reaches it.

The store is MinIO behind a proxy that delays one upload by 3 s. MINIO names its binary.
With --control the key is rotated after the upload.
"""

import contextlib
import json
import socket
import threading
import time

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    allocate_port,
    create_organization,
    find_files_with,
    get_doctor_line,
    run_case,
    run_cli,
    run_json,
    start_minio,
    wait_until,
)

MARKER = "REDACTED-MESSAGE-MARKER"
EXPECTED = "after a redaction is archived, no object of the bucket holds the body"
is_uploading = threading.Event()


def start_delaying_proxy(upstream_port):
    listener = socket.create_server(("127.0.0.1", allocate_port()))

    def forward_bytes(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if MARKER.encode() in data and source.getpeername()[1] != upstream_port and not is_uploading.is_set():
                    is_uploading.set()
                    time.sleep(3)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client, upstream = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream_port))
            for pair in ((client, upstream), (upstream, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run_scenario():
    minio_port = start_minio()
    tables = (
        f'[storage]\nmin_local_history = "2s"\n[archive]\ninterval = "1s"\nurl = "s3://bucket"\naccess_key_id = "test-user"\n'
        f'endpoint = "http://127.0.0.1:{start_delaying_proxy(minio_port)}"\nsecret_access_key_file = "{WORK_DIRECTORY}/archive.secret"\n'
    )
    (node,) = create_organization("alpha", tables=tables)
    node.run_command("station", "request-key", "--output", "request.json")
    run_cli("station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", "key.json")
    run_cli("realm", "create", "project", "-c", "alpha")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    wait_until(is_uploading.is_set, 30, "the upload of the post", 0.01)
    time.sleep(6 if IS_CONTROL else 0)
    node.run_command("station", "install-key", "key.json")
    time.sleep(8)
    run_cli("message", "redact", "project", event_id, "-c", "alpha")
    wait_until(lambda: not find_files_with("minio/bucket", MARKER), 30)
    object_count, report = (
        len(find_files_with("minio/bucket", MARKER)),
        json.loads(node.run_command("archive", "verify", "--json").stdout),
    )
    return object_count == 0, (
        f"{object_count} objects hold the body 30 intervals later; archive verify exits 0 with "
        f"unlisted_object_count={report['unlisted_object_count']}; doctor: {get_doctor_line(node, 'archive')}"
    )


run_case(run_scenario, EXPECTED)
