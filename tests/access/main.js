// The suites share one federation and one identity provider. The last one replaces the server's key.

import { after } from "node:test";
import { stopAll } from "./support.js";
import "./sign-in.js";
import "./console.js";
import "./scim.js";
import "./mcp.js";
import "./workloads.js";
import "./webhooks.js";
import "./key-replacement.js";

after(stopAll);
