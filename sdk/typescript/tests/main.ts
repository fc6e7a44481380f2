/** Runs all suites in one process, against one federation of 3 organizations with 3 nodes each. */

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { runCli } from "./support.js";

const TIMEOUT_MS = 600_000;

const homeDirectory = mkdtempSync(join(tmpdir(), "realmlog-sdk-"));
process.env.REALMLOG_HOME = homeDirectory;
for (const name of ["CONTEXT", "ENDPOINTS", "CREDENTIAL", "CA_CERTIFICATE"]) {
  delete process.env[`REALMLOG_${name}`];
}
process.on("exit", () => {
  runCli("dev", "down");
  rmSync(homeDirectory, { recursive: true });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
setTimeout(() => {
  console.error(`the tests did not finish within ${TIMEOUT_MS} ms`);
  process.exit(1);
}, TIMEOUT_MS).unref();

runCli("dev", "up");
await Promise.all(
  ["vectors", "faults", "client", "task-queue"].map((name) => import(`./${name}.js`)),
);
