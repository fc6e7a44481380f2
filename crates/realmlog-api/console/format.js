// Formats API values as text.

const SHORT_ID_LENGTH = 8;
const TIME_UNITS = [["d", 86_400], ["h", 3_600], ["min", 60]];

export function formatName(name, id) {
  return name ?? id.slice(0, SHORT_ID_LENGTH);
}

export function formatAuthor(author) {
  const person = formatName(author.person_name, author.person);
  const agent = author.agent ? `/${formatName(author.agent_name, author.agent)}` : "";
  return `${person}@${formatName(author.organization_name, author.organization)}${agent}`;
}

export function formatTime(timestamp) {
  return new Date(timestamp).toLocaleTimeString([], { hourCycle: "h23" });
}

export function formatRemainingLife(expiresAt) {
  if (expiresAt === null) return "no expiry";
  const seconds = (expiresAt - Date.now()) / 1000;
  if (seconds <= 0) return "expired";
  const [unit, length] = TIME_UNITS.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${unit} left`;
}

export function formatScope(scope) {
  const limits = Object.entries(scope).filter(([, items]) => items !== "any");
  const formatLimit = ([kind, { length }]) =>
    `${length} ${length === 1 ? kind.slice(0, -1) : kind}`;
  return limits.map(formatLimit).join(", ") || "any scope";
}
