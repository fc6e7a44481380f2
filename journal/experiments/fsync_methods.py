"""Compares ways to make one small log write durable. Usage: fsync_methods.py DIRECTORY"""

import mmap
import os
import sys
import time

FILE_BYTES = 32 << 20
WRITE_COUNT = 1500


def measure_method(name, write_bytes, fill_bytes=0, allocate=False, flags=0):
    path = os.path.join(sys.argv[1], "fsync-test")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    if allocate:
        os.posix_fallocate(descriptor, 0, FILE_BYTES)
    if fill_bytes:
        for offset in range(0, FILE_BYTES, fill_bytes):
            os.pwrite(descriptor, bytes(fill_bytes), offset)
    os.fsync(descriptor)
    os.close(descriptor)
    descriptor = os.open(path, os.O_RDWR | flags)
    buffer = mmap.mmap(-1, write_bytes)
    buffer.write(b"\1" * write_bytes)
    latencies, initial_cpu_time = [], time.process_time()
    for index in range(WRITE_COUNT):
        started_at = time.perf_counter()
        os.pwrite(descriptor, buffer, index * write_bytes)
        if not flags & os.O_DSYNC:
            os.fdatasync(descriptor)
        latencies.append((time.perf_counter() - started_at) * 1e6)
    cpu_us = (time.process_time() - initial_cpu_time) * 1e6 / WRITE_COUNT
    latencies.sort()
    p50, p99 = latencies[WRITE_COUNT // 2], latencies[WRITE_COUNT * 99 // 100]
    print(f"{write_bytes:>6} B {name:<22} CPU {cpu_us:4.0f} us  p50 {p50:5.0f} us  p99 {p99:6.0f} us")
    os.close(descriptor)
    os.unlink(path)


for size in (1024, 20480):
    measure_method("append", size)
    measure_method("fallocate", size, allocate=True)
    measure_method("zero-filled by 1 MiB", size, fill_bytes=1 << 20)
    measure_method("zero-filled by 32 KiB", size, fill_bytes=32 << 10)
    measure_method("O_DIRECT and O_DSYNC", size, fill_bytes=32 << 10, flags=os.O_DIRECT | os.O_DSYNC)
