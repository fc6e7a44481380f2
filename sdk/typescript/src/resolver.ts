/** Looks hosts up, and falls back on their previous addresses while the name server is slow or fails. */

import type { LookupAddress, LookupOptions } from "node:dns";
import { lookup } from "node:dns/promises";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** How long a connection waits for a lookup if an earlier one has succeeded. */
const REFRESH_TIMEOUT_MS = 250;

/** At most one lookup runs: Node.js has two threads for them, and cannot cancel one. */
class HostResolver {
  #previousAddresses: LookupAddress[] | undefined;
  #lookup: Promise<LookupAddress[]> | undefined;

  resolveAddresses(host: string, options: LookupOptions): Promise<LookupAddress[]> {
    const previous = this.#previousAddresses;
    this.#lookup ??= this.#queryAddresses(host, options);
    if (previous === undefined) return this.#lookup;
    return Promise.race([this.#lookup.catch(() => previous), sleep(REFRESH_TIMEOUT_MS, previous)]);
  }

  async #queryAddresses(host: string, options: LookupOptions): Promise<LookupAddress[]> {
    try {
      this.#previousAddresses = await lookup(host, { ...options, all: true });
      return this.#previousAddresses;
    } finally {
      this.#lookup = undefined;
    }
  }
}

/** Returns the `lookup` option of `net.connect`. */
export function createLookup(): LookupFunction {
  const resolvers = new Map<string, HostResolver>();
  return (host, options, callback) => {
    const resolver = resolvers.get(host) ?? new HostResolver();
    resolvers.set(host, resolver);
    resolver.resolveAddresses(host, options).then(
      (addresses) => {
        const [first] = addresses;
        if (options.all || first === undefined) callback(null, addresses);
        else callback(null, first.address, first.family);
      },
      (error: NodeJS.ErrnoException) => callback(error, []),
    );
  };
}
