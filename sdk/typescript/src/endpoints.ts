/** The rule for endpoint URLs, which all clients share. */

import { isIPv4 } from "node:net";
import { RealmlogError } from "./errors.js";
import { redactSetting } from "./redaction.js";

const URL_PATTERN = /^((https?):\/\/([a-z0-9._-]+|\[[0-9a-f:.]+\])(?::([0-9]+))?)\/?$/;

export function isLoopback(host: string): boolean {
  return host === "localhost" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));
}

/** Returns `scheme://authority` in lowercase. */
export function parseEndpoint(endpoint: string): string {
  const [, origin, scheme, host, port] = URL_PATTERN.exec(endpoint.trim().toLowerCase()) ?? [];
  const subject = `endpoint ${JSON.stringify(redactSetting(endpoint))}`;
  const createError = (reason: string) =>
    new RealmlogError("invalid_request", `${subject}: ${reason}`);
  if (!origin || !URL.canParse(origin) || Number(port) === 0) {
    throw createError("expected https://HOST or https://HOST:PORT, with no path");
  }
  if (scheme === "http" && !isLoopback(host)) {
    throw createError("the scheme must be https, or http for a loopback address");
  }
  return origin;
}
