/** Removes secrets from error messages, with the patterns of the Rust SDK's `secrets` module. */

import { existsSync } from "node:fs";

const REDACTION_MARKER = "[redacted]";
/** Groups 1 and 2 are prefixes that are kept. Group 3 is a secret only with both letter cases. */
const SECRET_PATTERN = new RegExp(
  [
    /((?:secret_key|encrypted_key|secret|token)(?:\\[nrt]|[\\"':=\s])+)[0-9a-f]{16,}/,
    /(:\/\/)[^\s"']*@/,
    /-----begin [a-z ]*private key-----[^-]*/,
    /\b[0-9a-f]{4}(?:-[0-9a-f]{4}){6,}/,
    /([a-z0-9_-]{65,})/,
  ]
    .map((pattern) => pattern.source)
    .join("|"),
  "gi",
);
const RANDOM_RUN_PATTERN = /[A-Za-z0-9]{32,}/g;

/** Replaces each secret in `text` that its format distinguishes from an id or a name. */
export function redactSecrets(text: string): string {
  return text.replace(SECRET_PATTERN, (_, field?: string, scheme?: string, run?: string) =>
    run && [run.toLowerCase(), run.toUpperCase()].includes(run)
      ? run
      : (field ?? scheme ?? "") + REDACTION_MARKER,
  );
}

/** Returns how an error quotes a refused path, context name or endpoint, which is not an id. */
export function redactSetting(value: unknown): string {
  const text = String(value);
  if (redactSecrets(text) !== text) return REDACTION_MARKER;
  return text.replace(RANDOM_RUN_PATTERN, REDACTION_MARKER);
}

/** Describes the failure to load `path`. The message of a system error quotes the path itself. */
export function describeFileError(path: string, error: unknown): string {
  const name = existsSync(path) ? path : redactSetting(path);
  // A SyntaxError quotes the file, which can hold a secret key.
  const reason = error instanceof SyntaxError ? "invalid JSON" : error;
  return `${name}: ${(error as NodeJS.ErrnoException).code ?? reason}`;
}
