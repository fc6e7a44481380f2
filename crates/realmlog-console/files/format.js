// Formats API values as text.

const SHORT_ID_LENGTH = 8;
const MAX_SCOPE_NAMES = 16;
const TIME_UNITS = [["d", 86_400], ["h", 3_600], ["min", 60]];
/** A log can hold a longer name or key from another implementation. */
const MAX_NAME_LENGTH = 2048;
/** Control characters other than tab and line breaks, those that reorder text, and the start of a literal escape. */
const UNSAFE_CHARACTERS = /[^\P{Cc}\t\n\r]|[\u2028-\u202e\u2066-\u2069]|<(?=U\+)/gu;
/** White space other than one space between words, and format characters other than joiners. */
const INVISIBLE_CHARACTERS = /(?<!\S) | (?!\S)|[^\S ]|[^\P{Cf}\u200c\u200d]/gu;

function formatCodePoint(character) {
  return `<U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}>`;
}

/** Makes a user's text display literally. */
export function escapeText(text) {
  return text.replace(UNSAFE_CHARACTERS, formatCodePoint);
}

/** Returns at most `length` code units of `text`, without dividing a character. */
export function truncateText(text, length) {
  return text.slice(0, length).replace(/[\ud800-\udbff]$/, "");
}

/** Makes the white space of a name or key visible, and keeps its direction from reordering the text around it. */
export function isolateText(text) {
  const shortened = text.length > MAX_NAME_LENGTH ? `${truncateText(text, MAX_NAME_LENGTH)}…` : text;
  const escaped = escapeText(shortened).replace(INVISIBLE_CHARACTERS, formatCodePoint);
  return /^[\0-\x7f]*$/.test(escaped) ? escaped : `\u2068${escaped}\u2069`;
}

/** Formats the name of a realm or circle, with its id if one of `siblings` has the same name. */
export function formatUniqueName({ id, name }, siblings) {
  const isAmbiguous = name !== null && siblings.some((sibling) => sibling.name === name && sibling.id !== id);
  return formatName(name, id) + (isAmbiguous ? ` (${formatName(null, id)})` : "");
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

/** `formatRealm` and `formatCircle` name an id. */
export function formatScope({ realms, circles, actions }, formatRealm, formatCircle) {
  const formatList = (label, items, formatItem) => {
    if (items === "any") return [];
    const names = items.slice(0, MAX_SCOPE_NAMES).map(formatItem);
    if (items.length > names.length) names.push(`${items.length - names.length} more`);
    return `${label}: ${names.join(", ") || "none"}`;
  };
  const formatItem = ({ circle, include_descendants }) => formatCircle(circle) + (include_descendants ? "/*" : "");
  const limits = [formatList("realms", realms, formatRealm), formatList("circles", circles, formatItem), formatList("actions", actions, String)];
  return limits.flat().join("; ") || "any scope";
}
