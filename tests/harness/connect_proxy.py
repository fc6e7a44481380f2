"""An HTTP proxy that opens tunnels to loopback ports, whichever host a request names."""

import base64
import contextlib
import select
import socket
import threading

PASSWORD = "s3cret@word"


class ConnectProxy:
    """Maps each requested port with `ports`. `destinations` lists the tunnels that it has opened."""

    def __init__(self, ports):
        self.ports, self.destinations = ports, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def build_url(self, password=PASSWORD):
        return f"http://user:{password.replace('@', '%40')}@127.0.0.1:{self.listener.getsockname()[1]}"

    def accept_connections(self):
        while True:
            threading.Thread(target=self.relay_connection, args=[self.listener.accept()[0]], daemon=True).start()

    def relay_connection(self, client):
        with client, contextlib.suppress(OSError):
            request = b""
            while not request.endswith(b"\r\n\r\n") and (data := client.recv(65536)):
                request += data
            if base64.b64encode(f"user:{PASSWORD}".encode()) not in request:
                client.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
                return
            destination = request.split()[1].decode()
            with socket.create_connection(("127.0.0.1", self.ports[int(destination.rsplit(":", 1)[1])])) as server:
                self.destinations.append(destination)
                client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                    (server if source is client else client).sendall(data)
