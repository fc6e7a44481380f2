"""Replaces the name server of a case's own network and mount namespace."""

import socket
import struct
import threading
from pathlib import Path

from harness.child_processes import run_program

RECORD_FAMILIES = {1: socket.AF_INET, 28: socket.AF_INET6}


class NameServer:
    """Answers the query for any name with `addresses`, after `delay_seconds`."""

    def __init__(self):
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError("this case replaces /etc/resolv.conf, so it needs the namespaces of tests/cases/run")
        self.addresses, self.delay_seconds = ["127.0.0.1"], 0
        self.listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.listener.bind(("127.0.0.1", 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()
        for name, text in {"hosts": "", "resolv.conf": "nameserver 127.0.0.1\noptions timeout:30\n"}.items():
            Path(name).write_text(text)
            run_program(["mount", "--bind", name, f"/etc/{name}"])

    def answer_queries(self):
        while True:
            query, sender = self.listener.recvfrom(512)
            timer = threading.Timer(self.delay_seconds, self.listener.sendto, [self.build_response(query), sender])
            timer.daemon = True
            timer.start()

    def build_response(self, query):
        question = query[12 : query.index(b"\0", 12) + 5]
        (record_type,) = struct.unpack("!H", question[-4:-2])
        family = RECORD_FAMILIES[record_type]
        values = [socket.inet_pton(family, it) for it in self.addresses if (":" in it) == (family == socket.AF_INET6)]
        records = [struct.pack("!HHHIH", 0xC00C, record_type, 1, 60, len(value)) + value for value in values]
        return query[:2] + struct.pack("!HHHHH", 0x8180, 1, len(records), 0, 0) + question + b"".join(records)
