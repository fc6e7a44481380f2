// Station health, peer lag and throughput plots.

import { getJson } from "./api.js";
import { createElement, createSvgElement, createText, renderTable, updateChildren } from "./dom.js";
import { formatName } from "./format.js";

const PLOT_SECONDS = 60;
const [PLOT_WIDTH, PLOT_HEIGHT] = [360, 70];
/** Each plot's title, and the monotonic counters whose summed rate it shows. */
const PLOTS = [
  ["Events in your realms", ({ realms }) => realms.map(({ id, head }) => [id, head.event_count])],
  ["Submitted through this node", ({ counters }) => [["", counters.submissions_committed]]],
];

let samples = [];
let directory = [];

/** Returns a function that says why a realm may have events that the node lacks, or returns null. */
export async function refreshStation(realms) {
  const status = await getJson("status");
  const isNamed = ({ organization }) => directory.some(({ id }) => id === organization);
  if (!status.federation.peers.every(isNamed)) directory = await getJson("organizations");
  renderHealth(status, realms);
  renderPeers(status.federation);
  const seconds = performance.now() / 1000;
  const counters = PLOTS.map(([, listCounters]) => new Map(listCounters({ ...status, realms })));
  samples = samples.filter((sample) => seconds - sample.seconds < PLOT_SECONDS);
  samples.push({ seconds, counters });
  updateChildren("throughput", PLOTS.flatMap(([title], index) => createPlot(title, index)));
  return (id) => describeStaleness(status.federation, realms.find((realm) => realm.id === id));
}

/** Replaces what the node last said about its health. */
export function showUnknownStation() {
  samples = [];
  for (const id of ["station", "peers", "throughput"]) {
    updateChildren(id, [createVerdict(false, "Unknown")]);
  }
}

function describeStaleness({ peers, realms }, { id, head, stop_reason, stall_reason } = {}) {
  if (stop_reason) return stop_reason.message;
  if (peers.some((peer) => peer.organization === head?.station && !peer.is_connected)) {
    return `the realm's station ${findName(directory, head.station)} is unreachable`;
  }
  if (stall_reason) return stall_reason;
  return realms.some(({ realm }) => realm === id) ? "the node is fetching commits" : null;
}

function createVerdict(isGood, text) {
  return createText(isGood ? "success" : "failure", text);
}

function findName(views, id) {
  return formatName(views.find((view) => view.id === id)?.name, id);
}

function renderHealth(status, realms) {
  const siblings = status.links.filter((link) => link.is_sibling);
  const connectedCount = siblings.filter((link) => link.is_connected).length;
  const replicas = `${connectedCount + 1} of ${siblings.length + 1} connected`;
  const role = status.is_leader ? "leader" : "follower";
  const describeRealm = ({ realm, condition }) => [
    findName(realms, realm),
    createVerdict(false, condition.replaceAll("_", " ")),
  ];
  renderTable("station", [
    [`Node ${status.node_index}`, createVerdict(status.is_ready, status.is_ready ? role : "not ready")],
    ["Replicas", createVerdict(connectedCount === siblings.length, replicas)],
    ["Free disk", `${(status.disk_available_bytes / 2 ** 30).toFixed(1)} GiB`],
    ...status.federation.realms.map(describeRealm),
  ]);
}

function renderPeers({ peers }) {
  const rows = peers.map(({ organization, is_connected, lag_commit_count }) => {
    const lag = lag_commit_count ? `${lag_commit_count} commits behind` : "no lag";
    const verdict = createVerdict(is_connected && !lag_commit_count, is_connected ? lag : "disconnected");
    return [findName(directory, organization), verdict];
  });
  renderTable("peers", rows.sort(([left], [right]) => left.localeCompare(right)));
}

/** Returns `[age in seconds, rate]` between consecutive samples. A new counter adds nothing. */
function computeRates(plotIndex) {
  return samples.slice(1).map((sample, index) => {
    const previous = samples[index];
    let increase = 0;
    for (const [key, value] of sample.counters[plotIndex]) {
      increase += Math.max(0, value - (previous.counters[plotIndex].get(key) ?? value));
    }
    const rate = increase / (sample.seconds - previous.seconds);
    return [samples.at(-1).seconds - sample.seconds, rate];
  });
}

function createPlot(title, plotIndex) {
  const rates = computeRates(plotIndex);
  const peak = Math.max(0, ...rates.map(([, rate]) => rate));
  const points = rates.map(([age, rate]) => [
    PLOT_WIDTH * (1 - age / PLOT_SECONDS),
    PLOT_HEIGHT * (1 - rate / (peak || 1)),
  ]);
  const createLabel = (x, anchor, text) =>
    createSvgElement("text", { x, y: PLOT_HEIGHT + 15, class: "muted", "text-anchor": anchor }, text);
  const plot = createSvgElement(
    "svg",
    { viewBox: `0 -2 ${PLOT_WIDTH} ${PLOT_HEIGHT + 22}` },
    createSvgElement("path", { class: "axis", d: `M0 0 H${PLOT_WIDTH} m0 ${PLOT_HEIGHT} H0` }),
    createSvgElement("polyline", { class: "series", points: points.join(" ") }),
    createLabel(0, "start", `${PLOT_SECONDS} s ago`),
    createLabel(PLOT_WIDTH / 2, "middle", `peak ${Math.round(peak)}/s`),
    createLabel(PLOT_WIDTH, "end", "now"),
  );
  return [createElement("p", {}, `${title}: ${Math.round(rates.at(-1)?.[1] ?? 0)}/s`), plot];
}
