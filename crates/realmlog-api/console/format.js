// Formats API values as text.

const SHORT_ID_LENGTH = 8;
const TIME_UNITS = [["d", 86_400], ["h", 3_600], ["min", 60]];
/** Control characters other than tab and line breaks, and the characters that reorder text. */
const UNSAFE_CHARACTERS = /[^\P{Cc}\t\n\r]|[\u2028-\u202e\u2066-\u2069]/gu;
const MISSING_BODY_TEXTS = { none: "", unavailable: "[not received yet]" };

/** Makes a user's text display literally. */
export function escapeText(text) {
  const formatCode = (character) => character.codePointAt(0).toString(16).toUpperCase();
  return text.replace(UNSAFE_CHARACTERS, (character) => `<U+${formatCode(character).padStart(4, "0")}>`);
}

/** Isolates a user's text, so that its direction does not reorder the text around it. */
export function isolateText(text) {
  const escaped = escapeText(text);
  return /^[\0-\x7f]*$/.test(escaped) ? escaped : `\u2068${escaped}\u2069`;
}

export function formatName(name, id) {
  return name == null ? id.slice(0, SHORT_ID_LENGTH) : isolateText(name);
}

export function formatAuthor(author) {
  const person = formatName(author.person_name, author.person);
  const agent = author.agent ? `/${formatName(author.agent_name, author.agent)}` : "";
  const hasDeclaredName = author.person_name == null && author.display_name != null;
  const declared = hasDeclaredName ? ` ${isolateText(JSON.stringify(author.display_name))}` : "";
  return `${person}@${formatName(author.organization_name, author.organization)}${agent}${declared}`;
}

/** Formats a message or a record's value, or says why there is none. */
export function formatContent(content, status) {
  if (!content) return MISSING_BODY_TEXTS[status] ?? `[${status}]`;
  return "text" in content ? escapeText(content.text) : `[${atob(content.base64).length} bytes]`;
}

/** Formats local time as `YYYY-MM-DD HH:MM:SS`. */
export function formatTime(timestamp) {
  const date = new Date(timestamp - new Date(timestamp).getTimezoneOffset() * 60_000);
  return Number.isNaN(date.valueOf()) ? "never" : date.toISOString().replace("T", " ").slice(0, -5);
}

export function formatRemainingLife(expiresAt) {
  if (expiresAt === null) return "no expiry";
  const seconds = (expiresAt - Date.now()) / 1000;
  if (seconds <= 0) return "expired";
  const [unit, length] = TIME_UNITS.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${unit} left`;
}

export function formatScope({ realms, circles, actions }) {
  const limits = Object.entries({ realms, circles, actions }).filter(([, items]) => items !== "any");
  const formatLimit = ([kind, { length }]) =>
    `${length} ${length === 1 ? kind.slice(0, -1) : kind}`;
  return limits.map(formatLimit).join(", ") || "any scope";
}
