# One long line froze the console

**Found by** a model acting as tester, in Chromium.

**How it showed.** Selecting a post of 1 MB of zero bytes blocked the tab for over a minute. Records with such values stalled every poll.

**Cause.** The whole escaped text was one paragraph, which the browser wraps in quadratic time. Each poll also escaped every value whole before shortening it.

**Fix.** The detail is split into blocks of 1,000 characters, of which only those near the viewport are laid out, and is rebuilt only when it changes. A preview is shortened first.

**Test.** `user::console::accuracy::long_lines_do_not_block_the_page`.

**Cost.** A long line also wraps at the end of each block.
