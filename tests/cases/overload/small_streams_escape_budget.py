"""Partial bodies under 16 KiB on many HTTP/2 streams are not counted, so one connection holds a gigabyte.

One connection without a credential opens 60,000 streams, and sends 15,000 bytes of a body on each.
The control opens 1,000.
"""

import contextlib
import socket
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case

STREAM_COUNT = 1_000 if IS_CONTROL else 60_000
BODY_BYTES = 15_000
MAX_GROWTH_MIB = 512
DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_HEADERS = 4
# HPACK for `:method: POST`, `:scheme: http`, `:path: /v1/batch` and `:authority: node`.
HEADER_BLOCK = b"\x83\x86\x04\x09/v1/batch\x01\x04node"


def encode_frame(kind, flags, stream_id, payload):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream_id.to_bytes(4, "big") + payload


class Http2Connection:
    """Tracks the connection's flow-control window, and ignores all other frames."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.window_bytes, self.is_closed, self.changed = 65_535, False, threading.Condition()
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, b""))
        threading.Thread(target=self.read_frames, daemon=True).start()

    def read_frames(self):
        with contextlib.suppress(OSError), self.socket.makefile("rb") as stream:
            while len(header := stream.read(9)) == 9:
                payload = stream.read(int.from_bytes(header[:3], "big"))
                if header[3] == WINDOW_UPDATE and header[5:] == bytes(4):
                    with self.changed:
                        self.window_bytes += int.from_bytes(payload, "big")
                        self.changed.notify()
        with self.changed:
            self.is_closed = True
            self.changed.notify()

    def start_upload(self, stream_id):
        with self.changed:
            if not self.changed.wait_for(lambda: self.is_closed or self.window_bytes >= BODY_BYTES, 60):
                raise RuntimeError("the node has not opened the flow-control window in 60 s")
            self.window_bytes -= BODY_BYTES
        self.socket.sendall(
            encode_frame(HEADERS, END_HEADERS, stream_id, HEADER_BLOCK)
            + encode_frame(DATA, 0, stream_id, b"\1" * BODY_BYTES)
        )


def run_scenario():
    node = SigningOrganization("alpha").nodes[0]
    initial_mib, started_count = node.get_resident_mib("VmHWM"), 0
    connection = Http2Connection(node.client_port)
    with contextlib.suppress(ConnectionError):
        while started_count < STREAM_COUNT:
            connection.start_upload(2 * started_count + 1)
            started_count += 1
    if started_count < 1_000:
        raise RuntimeError(f"the node closed the connection after {started_count} streams")
    time.sleep(1)
    growth_mib, status = node.get_resident_mib("VmHWM") - initial_mib, node.send_request("GET", "/health")[0]
    return growth_mib <= MAX_GROWTH_MIB and status == 200, (
        f"after {started_count} streams the peak resident memory has grown by {growth_mib} MiB, "
        f"and /health has status {status}"
    )


run_case(run_scenario, f"the peak resident memory grows by at most {MAX_GROWTH_MIB} MiB")
