# Secrets in errors

**Problem.** With a credential's JSON in `REALMLOG_CREDENTIAL`, as CI systems supply secrets, every client printed the secret key as the name of a missing file. A model found it.
`privacy/errors_print_secrets` then passed 11 kinds of secret through about 50 arguments, variables and files, and counted 402 leaks in 0.3.0. Four were not about paths at all:
`--help` printed each variable's value, the argument parser quoted any refused value, `toml` printed the whole offending line, and `serde_json` quoted a doubly encoded file.

| Option | Verdict |
|---|---|
| Correct each message | Dozens of messages quote an argument, and the next one would leak again |
| Never quote input | A mistyped path or name is the common error, and its message needs the value |
| Accept a credential's content in place of its path | It fixes one argument of one kind, and a credential that is not a file cannot be renewed |
| Give every secret a prefix | Right for a new format, but the files and tokens in use have none |
| Redact by format where text leaves the process | Chosen |

The exits are the CLI's error report, the log writer, `ClientError`, `RealmlogError`, MCP's error result, a problem document and a finding of `doctor`.

A format is not enough for a bare key or operator token, whose 64 digits look like an id. The role of the value decides there: a path, context name or endpoint is never an id, and a value that does not parse has no role,
so only its length counts. Twelve characters is the shortest passphrase. An S3 secret has no format at all, so the error for `secret_access_key_file` omits the path.

**Wrong guesses.** Any run of 65 base64 characters seemed to be a token, but archive objects and URL paths have such runs. The pattern excludes `/` and needs both letter cases.
An error can quote a name in lower case, which defeats that, so the CLI also replaces its own arguments. The workload parser was overlooked until the case found it.

**Limit.** A bare key that is passed as a realm or event is an id by every test, and the error names it. Shortening all ids would break the remedies that errors print.

**Cost.** One pattern search per log line, and per problem document of the three codes that quote a request. No event pays it.
