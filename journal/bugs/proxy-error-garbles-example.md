# The error for an invalid `HTTPS_PROXY` garbled its example

**Found by** a model, in the command's output: `must be http://[redacted]]HOST[:PORT]`. The Python and TypeScript SDKs had the same text and filter.

**Cause.** The filter for secrets took the example's `[USER:PASSWORD@` for a URL's password.

**Fix.** The message names the user and password after the URL. The filter is unchanged.

**Test.** `clients/forward_proxy_ignored` now compares the example, in all three clients.
