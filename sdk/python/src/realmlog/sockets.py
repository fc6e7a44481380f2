"""Keeps a client's sockets in the process and event loop that opened them."""

import asyncio
import os
import socket
import ssl
from typing import Any
from weakref import WeakSet

import aiohttp

from .errors import RealmlogError

_open_sockets: WeakSet[socket.socket] = WeakSet()


def create_socket(address_info: tuple[Any, ...]) -> socket.socket:
    created = socket.socket(*address_info[:3])
    _open_sockets.add(created)
    return created


def disconnect_inherited_sockets() -> None:
    """Keep a forked child from reading its parent's responses or ending its TLS sessions.

    The descriptors are replaced, not closed, because an inherited event loop still uses them.
    """
    with socket.socket() as unconnected:
        for inherited in _open_sockets:
            if inherited.fileno() >= 0:
                os.dup2(unconnected.fileno(), inherited.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=disconnect_inherited_sockets)


class SocketPool:
    """An HTTP session that belongs to the process and event loop of its first use."""

    def __init__(self, tls: ssl.SSLContext | None, *, reuses_sockets: bool = True) -> None:
        self._tls, self._reuses_sockets = tls, reuses_sockets
        self._session: aiohttp.ClientSession | None = None
        self._owner: tuple[int, asyncio.AbstractEventLoop] | None = None
        self._is_closed = False

    def check_usable(self) -> None:
        """Raise `closed` after `close`, or in another process or event loop."""
        if self._is_closed:
            raise RealmlogError("closed", "the connection is closed")
        if not self._claim_ownership():
            raise RealmlogError(
                "closed",
                "the connection belongs to the process and event loop that first used it; "
                "create a new client after os.fork, and for each event loop",
            )

    def get_session(self) -> aiohttp.ClientSession:
        self.check_usable()
        if self._session is None:
            # Each subscription occupies a socket, so a socket limit would block writes.
            connector = aiohttp.TCPConnector(
                limit=0,
                ssl=self._tls or True,
                socket_factory=create_socket,
                force_close=not self._reuses_sockets,
            )
            self._session = aiohttp.ClientSession(
                connector=connector, timeout=aiohttp.ClientTimeout()
            )
        return self._session

    async def close(self) -> None:
        self._is_closed = True
        if self._session and self._claim_ownership():
            await self._session.close()

    def _claim_ownership(self) -> bool:
        caller = os.getpid(), asyncio.get_running_loop()
        self._owner = self._owner or caller
        return self._owner == caller
