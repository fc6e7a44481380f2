# An output path that was a device or a pipe was replaced

**Found by** a model, by reading.

**How it showed.** Saving a credential to a named pipe deleted the pipe and left the secret in a file. For root, a device would go the same way.

**Cause.** The atomic replacement renamed over whatever the path was.

**Fix.** All three SDKs, and so the command, refuse a path that exists and is no regular file.

**Tests.** `clients/output_replaces_special_file` and `special_file_is_not_replaced`.
