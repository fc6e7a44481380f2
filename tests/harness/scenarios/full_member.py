"""The nodes of the member beta store all of alpha's realm, and their own realm has used up their disk budget."""

from harness import SigningOrganization, find_files_with, start_servers, stop_servers, wait_until

MARKER = "POSTED-BY-MISTAKE"
TIMEOUT_SECONDS = 60


class FullMember:
    """alice of alpha owns the realm and has posted `MARKER`. bob and carol of beta are writers, also in `team`."""

    def __init__(self, node_count=1):
        self.station, self.member = SigningOrganization("alpha"), SigningOrganization("beta", node_count)
        self.alice = self.station.enrol_person("alice")
        self.bob, self.carol = self.member.enrol_person("bob"), self.member.enrol_person("carol")
        self.realm = realm = self.alice.create_realm("project")
        self.circle = self.alice.create_circle(realm, "team")
        for circle in (realm.id, self.circle):
            for person in (self.bob, self.carol):
                self.alice.add_member(realm, circle, person)
        self.path = f"/v1/realms/{realm.id}"
        (self.post,) = self.alice.commit_batch([self.alice.sign_post(realm, realm.id, MARKER.encode())])
        own_realm = self.bob.create_realm("own")
        for _ in range(17):
            self.bob.commit_batch([self.bob.sign_post(own_realm, own_realm.id, bytes(1 << 17)) for _ in range(8)])
        for node in self.member.nodes:
            self.bob.wait_for_commit(own_realm, node)
            wait_until(lambda node=node: self.has_all_bodies(node), TIMEOUT_SECONDS, f"the realm at {node.name}")
        stop_servers(self.member.nodes)
        for node in self.member.nodes:
            node.write_configuration('[storage]\ndisk_budget = "16 MiB"\n')
        start_servers(self.member.nodes)
        for node in self.member.nodes:
            self.bob.wait_for_commit(realm, node)

    def has_all_bodies(self, node):
        circles = self.bob.fetch_json(f"{self.path}/circles", node=node)[1].get("circles", [])
        return self.has_marker(node) and [circle["name"] for circle in circles].count("team") == 1

    def has_marker(self, node):
        return bool(find_files_with(node.data_directory / "mirror", MARKER))

    def redact_marker(self):
        self.alice.commit_batch([self.alice.sign_redaction(self.post)])

    def remove_member(self, person):
        self.alice.commit_action(self.realm, self.realm.id, {"type": "member.remove", "member": person.identity})

    def is_paused(self, node):
        """Return whether `node` refuses bob's read of the events because it has missed a commit."""
        status, response = self.bob.fetch_json(f"{self.path}/events", node=node)
        return status != 200 and ("room" in str(response) or "disk_budget" in str(response))
