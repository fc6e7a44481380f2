# The console abandoned a sign-in whose key took 8 s

**Found by** a model, in 4 of about 100 sign-ins of browser tests that were starved of CPU.

**How it showed.** "The node does not answer", and the sign-in page again. In the two runs that recorded requests, the page had aborted `POST /access/keys`. Why that request was slow was not examined.

**Cause.** The page gave every request the 8 s of a read. The access server's changes take several commits and retry by themselves, and a session gets only one key.

**Fix.** The page waits 60 s for a change at the access server.

**Test.** "a sign-in outlasts a key request that takes longer than a read may" in `tests/access/console.js`.

**Cost.** A hung access server shows after 60 s instead of 8 s in those requests.
