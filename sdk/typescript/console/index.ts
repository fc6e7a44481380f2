/** The SDK's encodings and hashes, as the console uses them. `build` bundles this file. */

export { Buffer } from "buffer/index.js";
export { decode, encode } from "../src/borsh.js";
export { PERMANENT_CODES } from "../src/error-codes.js";
export {
  BUNDLE,
  computeBodyDigest,
  computeHash,
  defineSigned,
  EVENT,
  EVIDENCE,
  READ_TOKEN,
  RECORD_BODY,
  RECORD_KEY,
} from "../src/protocol.js";
