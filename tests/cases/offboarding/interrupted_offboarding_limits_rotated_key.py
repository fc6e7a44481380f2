"""After an interrupted `person offboard`, `person rotate-key` issues a key that cannot post and expires in 1 h.

The offboarding waits for an unreachable station and gets SIGINT, so its temporary grant stays live.
`rotate-key` takes that grant for the person's own, copies its scope and expiry, and exits with status 0.
With `--control` the station stays reachable, so the offboarding ends.
"""

import signal
import subprocess
import time

from harness import BINARY, IS_CONTROL, Signer, SigningOrganization, processes, run_case, run_cli


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    bob.commit_batch([bob.sign_put(realm, realm.id, "task", b"todo", hold_until=int(time.time() * 1000) + 3_600_000)])
    bob.wait_for_commit(realm)

    if not IS_CONTROL:
        alpha.nodes[0].process.send_signal(signal.SIGSTOP)
    offboarding = subprocess.Popen(
        [
            BINARY,
            "person",
            "offboard",
            "bob",
            "--keep-memberships",
            "--credential",
            beta.administrator.path,
            "--endpoint",
            beta.endpoints,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    processes.append(offboarding)
    time.sleep(3)
    offboarding.send_signal(signal.SIGINT)
    offboarding.wait(60)
    alpha.nodes[0].process.send_signal(signal.SIGCONT)

    public_key = run_cli("key", "generate", "new.json").stdout.split()[0]
    options = ["--public-key", public_key, "--output", "bundle.json"]
    result = beta.administrator.run_command("person", "rotate-key", "bob", *options, check=False)
    if result.returncode == 4:
        # The person has no live grant, for which the manual gives this form.
        beta.administrator.run_command(
            "person", "rotate-key", bob.identity["person"], *options, "--previous-bundle", bob.path
        )
    run_cli("key", "install", "new.json", "bundle.json")
    restored = Signer.load_file(beta, "new.json")
    post = restored.run_command("post", realm.id, "hello", check=False)
    expires_at = restored.grant["expires_at"]
    expiry = "never expires" if expires_at is None else f"expires in {expires_at / 1000 - time.time():.0f} s"
    return (
        post.returncode == 0 and expires_at is None,
        f"the new key {expiry}, and `post` exited with status {post.returncode} {post.stderr.strip()[:120]}",
    )


run_case(run_scenario, "the new key never expires, and `post` exits with status 0")
