"""Prints one line per second of a host's delays: fdatasync, timer wake-up, and a round trip to another host.

Usage: probe_host.py DATA_DIRECTORY OTHER_HOST
Each host answers the probes of another one on UDP port 6999.
"""

import json
import os
import socket
import sys
import threading
import time

PORT = 6999
data_directory, other_host = sys.argv[1:3]
samples = {"sync": [], "wake": [], "trip": []}
file = os.open(f"{data_directory}/probe", os.O_CREAT | os.O_RDWR)
server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
server.bind(("0.0.0.0", PORT))
client.settimeout(1)


def answer_probes():
    while True:
        server.sendto(*server.recvfrom(64))


def sync_file():
    os.pwrite(file, os.urandom(4096), 0)
    os.fdatasync(file)


def send_probe():
    payload = os.urandom(8)
    client.sendto(payload, (other_host, PORT))
    try:
        while client.recv(64) != payload:
            pass
    except TimeoutError:
        pass


def repeat_probe(name, probe, expected_seconds=0.0):
    while True:
        time.sleep(0.02)
        start = time.monotonic()
        probe()
        samples[name].append(round((time.monotonic() - start - expected_seconds) * 1e3, 2))


def read_cpu_ticks():
    with open("/proc/stat") as statistics:
        return [int(value) for value in statistics.readline().split()[1:9]]


threading.Thread(target=answer_probes, daemon=True).start()
for arguments in [("sync", sync_file), ("wake", lambda: time.sleep(0.005), 0.005), ("trip", send_probe)]:
    threading.Thread(target=repeat_probe, args=arguments, daemon=True).start()
while True:
    before = read_cpu_ticks()
    time.sleep(1)
    cores = [(after - earlier) / 100 for after, earlier in zip(read_cpu_ticks(), before)]
    row, samples = samples, {name: [] for name in samples}
    print(json.dumps({"time": time.time(), "busy": sum(cores[:3] + cores[5:7]), "steal": cores[7], **row}), flush=True)
