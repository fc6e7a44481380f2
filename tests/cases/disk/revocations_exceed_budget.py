"""A full station of one node commits every revocation, also beyond its budget.

`--control` leaves out the revocations.
"""

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    run_case,
    run_python_client,
    sample_disk_usage,
)

CLIENT_SOURCE = """
    import asyncio, contextlib, subprocess, sys
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, agents = await client.open_circle("project"), []

            async def issue_until_refused():
                with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                    while True:
                        agents.append(await asyncio.wait_for(client.delegate_agent("worker", circles=[circle]), 10))

            async def revoke_agents():
                while agents and sys.argv[1] == "revoke":
                    await client.revoke_grant(agents.pop().grant_id)

            for operation in (issue_until_refused, revoke_agents):
                await asyncio.gather(*(operation() for _ in range(32)))
                if operation is issue_until_refused:
                    doctor = subprocess.run([sys.argv[2], "doctor", "--config", "alpha0"], capture_output=True, text=True)
                    print("full" if "writes are refused" in doctor.stdout else doctor.stdout)

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n')
    create_realm("project", "alpha")
    sizes = sample_disk_usage(node)
    output = run_python_client(CLIENT_SOURCE, "keep" if IS_CONTROL else "revoke", str(BINARY))
    assert output.strip() == "full", f"the grants ended without a refusal, at {max(sizes):.1f} MiB"
    return sizes[-1] <= 16, f"{sizes[-1]:.1f} MiB, after a peak of {max(sizes):.1f} MiB"


run_case(run_scenario, "the data directory ends within 16 MiB")
