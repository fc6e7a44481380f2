# The console never shows a page of large messages on a slow link

**Found by** a model, by reading, and shown with Chromium.

**How it showed.** The newest events of a realm include three messages of 1 MB. At 2 Mbit/s the timeline says "The node does not answer." for good, although the node sends without a pause. The small messages of that page are not shown either. A node's console and an access server's behave alike.

**Cause.** `fetchJson` in `realmlog-console/files/api.js` aborts a request after 8 s in all, and the next refresh asks for the same page. A page ends only once it has 2 MiB. By reading, the same timeout fails every attempt of a large post on a slow uplink, and `NODE_TIMEOUT` of the access server also covers the whole body.

**Fix.** A timeout bounds silence, and an upload gets time for its size.

| Transfer | Rule |
|---|---|
| The page's requests | The 8 s restart with each chunk of the response. `fetch` reports no upload progress, so the page estimates the rate as the SDKs do: 256 kB/s at first, then half of the last measured rate, at least 16 kB/s |
| Access server to node | 6 s plus the upload at 16 KiB/s for the headers, then 6 s for each chunk |
| Uploads to the access server, which had 60 s in all | 60 s of silence, or 60 s behind 16 KiB/s, so that a trickle cannot keep its reservation |
| Webhooks, which had 30 s in all | 30 s plus the upload at 16 KiB/s |

Requests to identity providers and for client metadata keep their 30 s in all. They are small, and the limit guards against a server that trickles.

**Cost.** A large request to a hung node or webhook fails later: a batch of 512 KiB after 62 s.

**Test.** `clients/console_never_loads_on_slow_link`. Also `clients/access_server_cuts_slow_transfer`, and "a large post gets more time than a read" in `tests/access/console.js`. The changed timeouts of webhooks and of uploads to the access server have no test, which would take over 30 s and 60 s.
