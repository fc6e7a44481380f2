/** Selects an endpoint's HTTP proxy from the environment, and connects through it. */

import { type RequestOptions, request } from "node:http";
import { BlockList, isIP, type LookupFunction, type Socket } from "node:net";
import { env } from "node:process";
import { unescape as decodePercentEscapes } from "node:querystring";
import { getProxyForUrl } from "proxy-from-env";
import { buildConnector } from "undici";
import { isLoopback } from "./endpoints.js";
import { ProxyError, RealmlogError } from "./errors.js";

const PROXY_URL_PATTERN =
  /^(?:http:\/\/)?(?:([^/?#\s]*)@)?((?:[\w.-]+|\[[0-9a-f:.]+\])(?::[0-9]+)?)\/*$/i;

interface HttpProxy {
  /** Holds no user or password, so errors may show it. */
  url: URL;
  headers: Record<string, string>;
}

function readVariable(name: string): string {
  return env[name.toLowerCase()]?.trim() || env[name]?.trim() || "";
}

function removeBrackets(host: string): string {
  return host.replace(/^\[|\]$/g, "");
}

function isInNetwork(address: string, network: string): boolean {
  const [base, prefix] = removeBrackets(network).split("/");
  if (isIP(base) !== isIP(address)) return false;
  const [family, bitCount] = isIP(base) === 4 ? (["ipv4", 32] as const) : (["ipv6", 128] as const);
  const prefixLength = Number(prefix || bitCount);
  if (!(Number.isInteger(prefixLength) && prefixLength >= 0 && prefixLength <= bitCount)) {
    return false;
  }
  const networks = new BlockList();
  networks.addSubnet(base, prefixLength, family);
  return networks.check(address, family);
}

/** `getProxyForUrl` knows no networks, and does not apply a plain domain to its subdomains. */
function isExcluded({ hostname, port }: URL): boolean {
  const isListed = (host: string) => getProxyForUrl(`https://${host}:${port || 443}`) === "";
  const address = removeBrackets(hostname);
  if (isIP(address)) {
    const entries = readVariable("NO_PROXY").split(/[, ]/);
    return isListed(hostname) || entries.some((entry) => isInNetwork(address, entry));
  }
  const labels = ["subdomain", ...hostname.split(".")];
  return labels.some((_, index) => isListed(labels.slice(index).join(".")));
}

function findProxy(endpoint: URL): HttpProxy | undefined {
  // ALL_PROXY often names a SOCKS proxy that is meant for other programs.
  const usesFallback =
    !readVariable("HTTPS_PROXY") && readVariable("ALL_PROXY").startsWith("http://");
  const name = usesFallback ? "ALL_PROXY" : "HTTPS_PROXY";
  const value = readVariable(name);
  if (!value || isLoopback(endpoint.hostname) || isExcluded(endpoint)) return undefined;
  const [, userInfo, authority] = PROXY_URL_PATTERN.exec(value) ?? [];
  if (!authority || !URL.canParse(`http://${authority}`)) {
    throw new RealmlogError(
      "invalid_request",
      `${name} must be http://HOST[:PORT], with an optional percent-encoded USER:PASSWORD@ before HOST`,
    );
  }
  const headers: Record<string, string> = {};
  if (userInfo) {
    const credentials = decodePercentEscapes(userInfo.includes(":") ? userInfo : `${userInfo}:`);
    headers["proxy-authorization"] = `Basic ${Buffer.from(credentials).toString("base64")}`;
  }
  return { url: new URL(`http://${authority}`), headers };
}

function openTunnel(proxy: HttpProxy, path: string, options: RequestOptions): Promise<Socket> {
  return new Promise((resolve, reject) => {
    const fail = (reason: string) => reject(new ProxyError(`proxy ${proxy.url.host}: ${reason}`));
    const headers = { ...proxy.headers, host: path };
    const tunnel = request(proxy.url, { ...options, method: "CONNECT", path, headers });
    tunnel.on("connect", ({ statusCode = 0 }, socket) => {
      if (statusCode >= 200 && statusCode < 300) return resolve(socket.setTimeout(0));
      socket.destroy();
      fail(`CONNECT was answered with status ${statusCode}`);
    });
    tunnel.on("timeout", () => tunnel.destroy(new Error(`no answer in ${options.timeout} ms`)));
    tunnel.on("error", (error: NodeJS.ErrnoException) => fail(error.message || `${error.code}`));
    tunnel.end();
  });
}

/** Returns undici's `connect` option for `endpoints`. Throws if a proxy's URL is invalid. */
export function createConnector(
  endpoints: string[],
  options: { ca?: string | Buffer; timeout: number; lookup: LookupFunction },
): buildConnector.connector {
  const urls = endpoints.map((endpoint) => new URL(endpoint));
  const proxies = new Map(urls.map((url) => [url.host, findProxy(url)]));
  const connect = buildConnector(options);
  return (target, callback) => {
    const proxy = proxies.get(target.host ?? "");
    if (!proxy) return connect(target, callback);
    const { timeout, lookup } = options;
    const destination = target.port ? `${target.host}` : `${target.host}:443`;
    openTunnel(proxy, destination, { timeout, lookup, agent: false })
      .then((httpSocket) => connect({ ...target, httpSocket }, callback))
      .catch((error) => callback(error, null));
  };
}
