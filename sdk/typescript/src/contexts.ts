/** Creates clients from the command line's contexts and environment variables. */

import { existsSync, readFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { env } from "node:process";
import { parse } from "smol-toml";
import { Client } from "./client.js";
import { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { RealmlogError } from "./errors.js";
import { describeFileError, redactSetting } from "./redaction.js";

interface Context {
  endpoints?: string[];
  credential_path?: string;
  ca_certificate_path?: string;
}

function readContexts(path: string): { current?: string; contexts?: Record<string, Context> } {
  try {
    return existsSync(path) ? parse(new TextDecoder().decode(readFileSync(path))) : {};
  } catch (error) {
    throw new RealmlogError("invalid_request", `cannot load ${describeFileError(path, error)}`);
  }
}

/**
 * Returns `argument`, or else the environment `variable`. An empty value, as from an unset shell
 * variable, must not select the default context's person.
 */
function getSetting<T = string>(variable: string, argument?: T): T | string | undefined {
  const value = argument ?? env[variable];
  if (value === "") {
    throw new RealmlogError("invalid_request", `${variable}, or the argument for it, is empty`);
  }
  return value;
}

function loadContext(requestedName?: string): Context {
  const configDirectory = env.XDG_CONFIG_HOME || join(homedir(), ".config");
  const path = join(
    getSetting("REALMLOG_HOME") || join(configDirectory, "realmlog"),
    "contexts.toml",
  );
  const { current, contexts = {} } = readContexts(path);
  const name = getSetting("REALMLOG_CONTEXT", requestedName) || current;
  if (name && !Object.hasOwn(contexts, name)) {
    const message = `${redactSetting(path)} has no context "${redactSetting(name)}"`;
    throw new RealmlogError("invalid_request", message);
  }
  return name ? contexts[name] : {};
}

/**
 * Creates a client from a context of the `realmlog` command; by default, the current one.
 * `REALMLOG_ENDPOINTS`, `REALMLOG_CREDENTIAL` and `REALMLOG_CA_CERTIFICATE` override the context,
 * and `credential` overrides both.
 */
export function connect(context?: string, credential?: Credential | string): Client {
  const settings = loadContext(context);
  const endpoints = getSetting("REALMLOG_ENDPOINTS")?.split(",") ?? settings.endpoints;
  const source = getSetting("REALMLOG_CREDENTIAL", credential) || settings.credential_path;
  if (!endpoints || !source) {
    const remedy = "run `realmlog context add`, or set REALMLOG_ENDPOINTS and REALMLOG_CREDENTIAL";
    throw new RealmlogError("invalid_request", `no endpoints or no credential; ${remedy}`);
  }
  const caCertificate = getSetting("REALMLOG_CA_CERTIFICATE") || settings.ca_certificate_path;
  return new Client(new Connection(endpoints, { caCertificate }), source);
}
