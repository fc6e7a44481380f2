"""A member that has dropped a realm of large posts, behind a link that counts and limits its bytes."""

import json
import os
import threading
import time
import urllib.error
import urllib.request

from harness import ContextSigner, DelayedLink, create_organization, create_pending_realm, run_cli, run_json, wait_until


class MeteredLink(DelayedLink):
    """Counts bytes. With `bytes_per_second`, all connections share that rate, and the proxy queues nothing."""

    def __init__(self):
        super().__init__(0)
        self.byte_count, self.bytes_per_second, self.free_time, self.lock = 0, None, 0, threading.Lock()

    def read_chunks(self, source, chunks):
        data = True
        while data:
            try:
                data = source.recv(1 << 14)
            except OSError:
                data = b""
            self.is_up.wait()
            with self.lock:
                self.byte_count += len(data)
                duration = len(data) / self.bytes_per_second if self.bytes_per_second else 0
                due_time = self.free_time = max(self.free_time, time.monotonic() - 0.005) + duration
            if duration:
                time.sleep(max(0, due_time - time.monotonic()))
            chunks.put((time.monotonic() + self.delay_seconds, data))


class Member:
    def __init__(self, post_count, post_bytes):
        self.link = MeteredLink()
        (self.station,) = create_organization("alpha", prepare_node=self.link.add_node, worker_threads=None)
        configuration = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n'
        (self.node,) = create_organization(
            "beta", tables=configuration, prepare_node=self.link.add_node, worker_threads=None
        )
        self.realm, self.person = create_pending_realm()
        self.signer = ContextSigner(
            "beta.json", "beta", self.realm, run_json("post", self.realm, "hello", "-c", "beta")["event_id"]
        )
        run_cli("realm", "create", "other", "-c", "alpha")
        self.other_realm = run_json("realm", "show", "other", "-c", "alpha")["id"]
        run_cli("invite", self.person, "other", "-c", "alpha")
        self.other_posts = [run_json("post", "other", f"old {index}", "-c", "alpha")["event_id"] for index in range(3)]
        self.posts = [
            run_json("post", "project", "-f", "-", "-c", "alpha", input=os.urandom(post_bytes // 2).hex())["event_id"]
            for _ in range(post_count)
        ]
        run_cli("circle", "create", "project/private", "-c", "alpha")
        self.hidden_post = run_json("post", "project/private", "hidden", "-c", "alpha")["event_id"]
        head = run_json("realm", "show", "project", "-c", "alpha")["head"]["commit_number"]
        wait_until(
            lambda: self.send_get(f"{self.realm}?min_commit={head}")[0] == 200,
            120,
            "beta has the head",
            interval_seconds=0.1,
        )
        time.sleep(3)

    def send_get(self, path):
        """Return the status, the error code and the seconds of a read under /v1/realms/."""
        token = self.signer.create_token()
        request = urllib.request.Request(
            f"{self.node.url}/v1/realms/{path}", headers={"authorization": f"Bearer {token}"}
        )
        start_time = time.monotonic()
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90) as response:
                response.read()
                status, self.last_problem = 200, {}
                code = None
        except urllib.error.HTTPError as error:
            self.last_problem = problem = json.load(error)
            status, code = error.code, problem.get("code")
        return status, code, round(time.monotonic() - start_time, 2)

    def restart_node(self):
        self.node.stop_server()
        self.node.start_server()
        self.node.wait_until_ready()
        time.sleep(2)
