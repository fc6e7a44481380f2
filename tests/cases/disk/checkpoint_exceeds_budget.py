"""A checkpoint writes a changed realm state beside the old one, and passes the budget if the state is larger than the room left.

The state consists of small records. `--control` writes messages instead.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    run_case,
    run_python_client,
    sample_disk_usage,
)

CLIENT_SOURCE = """
    import asyncio, contextlib, itertools, sys
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, indexes = await client.open_circle("project"), itertools.count()

            async def write_until_refused():
                with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                    for index in indexes:
                        is_record, key = sys.argv[1] == "records", f"{sys.argv[2]}{index}"
                        write = circle.put_record(key, "x") if is_record else circle.post_message("x")
                        await asyncio.wait_for(write, 10)
            await asyncio.gather(*(write_until_refused() for _ in range(128)))

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n')
    create_realm("project", "alpha")
    sizes = sample_disk_usage(node)
    # The node can free space just before the writers' timeouts end. Further writers then fill that too.
    for key_prefix in ["", "a", "b", "c", "d"]:
        run_python_client(CLIENT_SOURCE, "messages" if IS_CONTROL else "records", key_prefix)
        if "writes are refused" in get_doctor_line(node, "disk"):
            break
    else:
        raise AssertionError(f"the writes ended at {max(sizes):.1f} MiB")
    node.stop_server()
    time.sleep(1)
    # The samples can miss a checkpoint. One more event would make the next one write the state again.
    state_bytes = max(path.stat().st_size for path in (node.directory / "data/governed").glob("*.snapshot"))
    sizes.append(sizes[-1] + state_bytes / (1 << 20))
    return max(sizes) <= 16, f"a peak of {max(sizes):.1f} MiB"


run_case(run_scenario, "the data directory stays within 16 MiB")
