"""The federation under test: eleven nodes in three organizations, each the station of one realm."""

from typing import Any

Record = dict[str, Any]

STATION_NODES = {"alpha": range(5), "beta": range(5, 8), "gamma": range(8, 11)}
ORGANIZATIONS = list(STATION_NODES)
ORGANIZATION_BY_NODE = [name for name, indexes in STATION_NODES.items() for _ in indexes]
# Realms have their station's name. This organization has no member in the realm's private circle.
EXCLUDED_ORGANIZATION = {"alpha": "beta", "beta": "gamma", "gamma": "alpha"}
MARK_PORT = 7599


def get_ports(node_index: int) -> range:
    """Return the node's client port, peer port and join token port."""
    return range(7600 + 3 * node_index, 7603 + 3 * node_index)


def get_url(hosts: list[str], node_index: int) -> str:
    scheme = "http" if hosts[node_index].startswith("127.") else "https"
    return f"{scheme}://{hosts[node_index]}:{get_ports(node_index)[0]}"


def get_body_prefix(realm: str, circle: str) -> str:
    return f"body-of-{realm}-{circle}-"
