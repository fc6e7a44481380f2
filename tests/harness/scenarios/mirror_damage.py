"""A member whose mirror has one realm of a running station, and the only copy of another realm."""

import shutil

from harness import create_organization, create_realm, find_files_with, read_body_status, run_json, wait_until


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def damage_mirror_files(node, pattern):
    """Flip one bit per 64 bytes in each file of the stopped node's mirror that matches `pattern`."""
    for path in node.data_directory.glob(f"mirror/{pattern}"):
        for offset in range(20, path.stat().st_size, 64):
            flip_bit(path, offset)


def flip_body_bit(node, text):
    (path,) = [path for path in find_files_with(node.directory / "data/mirror", text) if path.suffix == ".messages"]
    flip_bit(path, path.read_bytes().index(text.encode()))


def post_with_digest(realm, text, context):
    """Return the receipt of a post, with the `state_digest` of its commit."""
    receipt = run_json("post", realm, text, "-c", context)
    return receipt | {"state_digest": run_json("realm", "show", realm, "-c", context)["head"]["state_digest"]}


def flip_commit_bit(node, receipt):
    """Damage the record of the commit of `receipt`, behind its header."""
    paths = sorted((node.directory / "data/mirror").glob("*.records"))
    digest = bytes.fromhex(receipt["state_digest"])
    (path,) = [path for path in paths if digest in path.read_bytes()]
    flip_bit(path, path.read_bytes().index(digest) + len(digest))


class LastCopy:
    """`posts` has the realm and the receipt of "unrelated-body", whose station runs, and of "signed-contract"."""

    def __init__(self):
        (self.station,), (self.member,), (lost_station,) = map(create_organization, ("alpha", "beta", "gamma"))
        other_realm, kept_realm = create_realm("other", "alpha", "beta"), create_realm("kept", "gamma", "beta")
        self.member.restart_server(f'[federation.mirror_policy]\nkept_realms = ["{kept_realm}"]\n')
        self.posts = []
        for realm, text, context in (other_realm, "unrelated-body", "alpha"), (kept_realm, "signed-contract", "gamma"):
            self.posts.append((realm, post_with_digest(realm, text, context)))
            wait_until(self.has_all_posts, 20, f"beta serves {text}")
        lost_station.kill_server()
        shutil.rmtree(lost_station.directory)
        self.mirror_directory = self.member.directory / "data/mirror"

    def read_statuses(self):
        return [read_body_status(realm, receipt["event_id"], "beta") for realm, receipt in self.posts]

    def has_all_posts(self):
        return set(self.read_statuses()) == {"available"}

    def passes_scrub(self):
        lines = self.member.run_command("doctor", "--scrub", check=False).stdout.splitlines()
        findings = [line for line in lines if line.split()[1:2] == ["files"]]
        return len(findings) == 1 and "found no damage" in findings[0]
