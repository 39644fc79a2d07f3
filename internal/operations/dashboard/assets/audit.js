import { createElement, createLabel, createTable, formatNumber, setChildren } from "./dom.js";

const maxPendingEpochs = 8;
const serverDelayReasons = { commitment_missing: "has not committed to its log", view_unresolved: "has not accounted for a checkpoint that it signed" };

const formatTime = (time) => `${time.slice(11, 19)} UTC`;
const isLedgerStalled = ({ ledger, tip_age_slots, tip_height, final_height }) =>
  tip_age_slots > 2 * ledger.confirmation_depth || tip_height > final_height + 3 * ledger.confirmation_depth;
const getWindowEnd = (ledger, epoch) => (epoch + 1) * ledger.epoch_blocks + ledger.window_blocks;

export function renderStatus(snapshot) {
  const latest = snapshot.verdicts.findLast((verdict) => verdict.log === snapshot.log);
  let [style, text] = latest ? [latest.outcome, `Epoch ${latest.epoch} is ${latest.outcome}`] : ["open", "No verdict yet"];
  if (isLedgerStalled(snapshot)) [style, text] = ["unverified", "The ledger is stalled"];
  if (snapshot.progress.convicted) [style, text] = ["convicted", "The server is convicted"];
  document.getElementById("status").className = `badge ${style}`;
  document.title = `${text} · Tallyrod`;
  setChildren("status", text);
  setChildren("identity", `${snapshot.directory} · generation ${snapshot.generation} · ${formatNumber(snapshot.progress.saved.size)} entries saved`);
}

const createConviction = ({ id, record_index, explanation }) => [
  createElement("ul", {}, explanation.map((sentence) => createElement("li", {}, sentence))),
  createElement("p", { class: "actions" },
    createElement("a", { class: "button", href: `records/${record_index}` }, "Download the evidence"),
    createElement("a", { href: "genesis.json" }, "genesis.json"),
    createElement("code", { class: "muted" }, `tallyrod verify ${id}.json --genesis genesis.json`)),
];

export function renderConvictions({ convictions, conviction_count, log }) {
  const first = convictions.find((conviction) => conviction.log === log);
  document.getElementById("convictions").hidden = !first;
  if (!first) return;
  setChildren("convictions",
    createElement("h2", {}, "The server cheated", createElement("small", {}, `${conviction_count} final conviction${conviction_count === 1 ? "" : "s"}, the first at ${formatTime(first.time)}`)),
    createConviction(first),
    convictions.filter((conviction) => conviction !== first).map((conviction) =>
      createElement("details", {}, createElement("summary", {}, `${conviction.id} at ${formatTime(conviction.time)}`), createConviction(conviction))));
}

function describeCoverage(verdict) {
  if (verdict.outcome !== "unverified") return formatTime(verdict.time);
  return verdict.covered_by === undefined ? "not covered yet" : `covered by epoch ${verdict.covered_by}`;
}

const createEpoch = (tag, attributes, epoch, state, detail) => createElement(tag, attributes,
  createElement("strong", {}, `Epoch ${epoch}`), createElement("span", { class: "accent" }, state), createElement("small", {}, detail));

function createPendingEpoch({ ledger, delay, tip_height }, epoch) {
  let state = ["undecided", "see Next verdict"];
  if (epoch < delay.epoch) state = ["decided", "not final yet"];
  else if (tip_height < (epoch + 1) * ledger.epoch_blocks) state = ["open", `block ${tip_height % ledger.epoch_blocks + 1} of ${ledger.epoch_blocks}`];
  else if (tip_height < getWindowEnd(ledger, epoch)) state = ["closing", "takes attestations"];
  return createEpoch("div", { class: "epoch open" }, epoch, ...state);
}

export function renderEpochs(snapshot, selectedID) {
  const tiles = snapshot.verdicts.map((verdict) => createEpoch("button",
    { class: `epoch ${verdict.outcome}`, "data-id": verdict.id, "aria-pressed": verdict.id === selectedID },
    verdict.epoch, verdict.outcome, verdict.log === snapshot.log ? describeCoverage(verdict) : `earlier log ${verdict.log.slice(0, 8)}`));
  const latest = snapshot.verdicts.findLast((verdict) => verdict.log === snapshot.log);
  const firstPending = latest ? latest.epoch + 1 : snapshot.progress.decided_epochs;
  const lastPending = Math.min(Math.floor(snapshot.tip_height / snapshot.ledger.epoch_blocks), firstPending + maxPendingEpochs);
  for (let epoch = firstPending; epoch <= lastPending; epoch++) tiles.push(createPendingEpoch(snapshot, epoch));
  setChildren("epochs", tiles.reverse());
  const selected = snapshot.verdicts.find((verdict) => verdict.id === selectedID);
  setChildren("selection", selected && createElement("p", {}, `${selected.explanation.join(" ")} `,
    createElement("a", { href: `records/${selected.record_index}` }, `Download ${selected.id}.json`)));
}

export function renderDelay(snapshot) {
  const { delay, ledger, tip_height } = snapshot;
  const waitedBlocks = tip_height - getWindowEnd(ledger, delay.epoch);
  const listsAggregator = (endpoints, aggregator) => endpoints?.some((endpoint) => endpoint.public_key === aggregator.public_key);
  const waited = `Epoch ${delay.epoch} has waited ${formatNumber(waitedBlocks)} blocks for`;
  let sentence = `${waited} the aggregators' ${delay.closed ? "reports" : "bundles"}.`;
  if (delay.server) sentence = `${waited} the server, which ${serverDelayReasons[delay.server]}.`;
  if (waitedBlocks < 0) sentence = `Nobody delays it. Epoch ${delay.epoch} takes attestations for ${Math.ceil(-waitedBlocks * ledger.block_interval_ms / 1000)} s more.`;
  if (isLedgerStalled(snapshot)) sentence = "The validators delay it: the ledger has stalled, or this dashboard cannot reach it.";
  const describeAggregator = (aggregator) => {
    if (waitedBlocks < 0) return createLabel("", "nothing due");
    if (listsAggregator(delay.missing_bundles, aggregator)) return createLabel("unverified", "bundle missing");
    if (listsAggregator(delay.missing_reports, aggregator)) return createLabel("unverified", "report missing");
    return delay.server ? createLabel("", "waits for the server") : createLabel("consistent", "posted");
  };
  setChildren("delay", createElement("p", {}, sentence),
    createTable(["Aggregator", `Epoch ${delay.epoch}`], snapshot.aggregators.map((aggregator) => [createElement("code", {}, aggregator.url), describeAggregator(aggregator)])));
}
