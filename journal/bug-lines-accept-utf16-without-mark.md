# `post --lines` accepted UTF-16 without a byte order mark

**Found by** a model, by reading.

**Symptom.** The command succeeded and posted fragments full of NUL bytes.

**Cause.** It refused UTF-16 only by its mark.

**Fix.** A line break of UTF-16 is LF beside NUL, so the command refuses a NUL byte at either end of a line, and names the cause. It decodes nothing. A NUL inside a line is kept, as documented.

**Test.** `clients/lines_accept_utf16_without_mark`.

**Cost.** A binary line that starts or ends with NUL needs a `post --file` of its own.

**Limit.** Text outside Latin-1 has no NUL before its first line break. A single such line without a break is posted, and so is the part before a character that contains byte `0x0A`.
