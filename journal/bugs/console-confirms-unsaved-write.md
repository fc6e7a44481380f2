# The console confirmed writes that it had not stored

**Found by** a tester, in Chromium on 6391ee76.

**Symptom.** "Posted." for a post that equalled an earlier unanswered one, and for a corrected text that was submitted during "Sending…". A reload doubled or lost an unanswered post. Edit, another realm and an expired session discarded typed text.

**Cause.** Unanswered requests were kept in memory, by their content, for the life of the tab, and nothing settled them. The forms had no state of their own.

**Fix.** A form has one draft in session storage: its text, the record version from which it started, and its signed event until that has a verdict. The form repeats the event, also after a reload or a new sign-in of the same person, until the station answers from its log or the user stops waiting. Meanwhile it says that it sends nothing else. A result quotes its text if the form has changed since. Edit and Sign out ask before they discard text, and so does a reload if the storage is full.

A second tester found three gaps in the first version: the same text for another circle counted as the pending write, an ended key blocked the form, and text typed during a save conflicted with that save. From reading, an edit also signed a version with its generation's offset, and so always conflicted in a recovered realm; that has no test.

**Tests.** The tests of unanswered writes and typed text in `tests/access/console.js`.

**Cost.** A form sends nothing else while its write has no verdict, until "Stop waiting".
