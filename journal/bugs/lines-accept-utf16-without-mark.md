# `post --lines` accepted UTF-16 without a byte order mark

**Found by** a model, by reading.

**Symptom.** The command succeeded and posted fragments full of NUL bytes.

**Cause.** It refused UTF-16 only by its mark.

**Fix.** A line break of UTF-16 is LF beside NUL, so the command refuses a NUL byte at either end of a line, and names the cause. Text outside Latin-1 has no NUL before its first line break, so it also refuses a line that is not valid UTF-8. A NUL inside a line is kept, as documented.

**Test.** `clients/lines_accept_utf16_without_mark`.

**Cost.** Text in another encoding must be converted, and a binary line needs a `post --file` of its own.

**Limit.** Some UTF-16 text is also valid UTF-8: U+4F60 U+597D has the bytes of ``` `O}Y ```. No check can refuse that without refusing the UTF-8 text, since the bytes are equal, and a guess from letter frequencies would corrupt some valid input. The remedy is `--encoding`, which `clients/lines_accept_utf16_that_is_valid_utf8` tests.
