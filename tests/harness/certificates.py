"""Creates test certificates with `openssl`, and switches a loopback node to `[tls]`."""

from pathlib import Path

from harness.child_processes import run_program
from harness.environment import WORK_DIRECTORY

KEY_OPTIONS = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
SERVER_EXTENSIONS = "subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth\n"
AUTHORITY_EXTENSIONS = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign\n"


def create_authority(name):
    """Write NAME.pem and NAME.key."""
    run_program(
        [
            "openssl",
            "req",
            "-x509",
            *KEY_OPTIONS,
            "-keyout",
            f"{name}.key",
            "-out",
            f"{name}.pem",
            "-subj",
            f"/CN={name}",
            "-days",
            90,
        ]
    )


def issue_certificate(name, issuer, extensions=SERVER_EXTENSIONS, day_count=90):
    """Write NAME.pem and NAME.key, signed with ISSUER.pem and ISSUER.key."""
    Path(f"{name}.cnf").write_text(extensions)
    run_program(
        ["openssl", "req", *KEY_OPTIONS, "-keyout", f"{name}.key", "-out", f"{name}.csr", "-subj", f"/CN={name}"]
    )
    run_program(
        [
            "openssl",
            "x509",
            "-req",
            "-in",
            f"{name}.csr",
            "-CA",
            f"{issuer}.pem",
            "-CAkey",
            f"{issuer}.key",
            "-set_serial",
            1,
            "-days",
            day_count,
            "-extfile",
            f"{name}.cnf",
            "-out",
            f"{name}.pem",
        ]
    )


def enable_tls(node, name):
    """Restart `node` with the certificate NAME.pem."""
    node.stop_server()
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write(
            f'[tls]\ncertificate_file = "{WORK_DIRECTORY}/{name}.pem"\nprivate_key_file = "{WORK_DIRECTORY}/{name}.key"\n'
        )
    node.url = f"https://127.0.0.1:{node.client_port}"
    node.start_server()
    node.wait_until_ready()


def publish_client_url(node, index, url):
    node.run_command("node", "set-address", index, "--peer-address", f"127.0.0.1:{node.peer_port}", "--client-url", url)
