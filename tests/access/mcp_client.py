"""Connects the official Python MCP client with OAuth, and prints the result of a post.

It prints the authorization URL, and reads the URL of the redirect from standard input.
"""

import asyncio
import json
import sys
from urllib.parse import parse_qsl, urlsplit

import httpx2
from mcp import Client
from mcp.client.auth import AuthorizationCodeResult, OAuthClientProvider
from mcp.client.streamable_http import streamable_http_client
from mcp.shared.auth import OAuthClientMetadata


class MemoryStorage:
    tokens = client_info = None

    async def get_tokens(self):
        return self.tokens

    async def set_tokens(self, tokens):
        self.tokens = tokens

    async def get_client_info(self):
        return self.client_info

    async def set_client_info(self, client_info):
        self.client_info = client_info


async def print_url(url):
    print(url, flush=True)


async def read_redirect():
    return AuthorizationCodeResult(**dict(parse_qsl(urlsplit(input()).query)))


async def post_message(url, circle):
    metadata = OAuthClientMetadata(redirect_uris=["http://127.0.0.1/callback"])
    provider = OAuthClientProvider(url, metadata, MemoryStorage(), print_url, read_redirect)
    async with (
        httpx2.AsyncClient(auth=provider, timeout=60, trust_env=False) as http_client,
        Client(streamable_http_client(url, http_client=http_client)) as client,
    ):
        result = await client.call_tool("post", {"circle": circle, "text": "from Python"})
        print(json.dumps({"version": client.protocol_version, **result.structured_content}))


asyncio.run(post_message(*sys.argv[1:]))
