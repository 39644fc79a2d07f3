import { createElement, createLabel, createTable, formatNumber, formatTime, setChildren } from "./dom.js";

const maxPendingEpochs = 8;

const getWindowEnd = (ledger, epoch) => (epoch + 1) * ledger.epoch_blocks + ledger.window_blocks;
const getProblemStyle = (problem) => problem.severity === "critical" ? "convicted" : "unverified";
const findLatestVerdict = (snapshot) => snapshot.verdicts.findLast((verdict) => verdict.log === snapshot.log);

export function setHeadline(style, text, isWarning) {
  document.getElementById("status").className = `badge ${style}`;
  document.title = `${isWarning ? "⚠ " : ""}${text} · Tallyrod`;
  setChildren("status", text);
}

export function renderStatus(snapshot) {
  const latest = findLatestVerdict(snapshot), { headline, problems } = snapshot.diagnosis;
  if (headline) setHeadline(getProblemStyle(problems[0]), headline, true);
  else if (latest) setHeadline(latest.outcome, `Epoch ${latest.epoch} is ${latest.outcome}`, latest.outcome !== "consistent");
  else setHeadline("open", "No verdict yet", false);
  setChildren("identity", `${snapshot.directory} · generation ${snapshot.generation} · ${formatNumber(snapshot.progress.saved.size)} entries saved`);
  const listed = problems.filter((problem) => problem.code !== "convicted");
  document.getElementById("problems").hidden = listed.length === 0;
  setChildren("problems",
    createElement("ul", {}, listed.map((problem) => createElement("li", {},
      createElement("strong", {}, createLabel(getProblemStyle(problem), problem.title)), `: ${problem.detail}. `,
      createElement("span", { class: "muted" }, `Runbook: ${problem.runbook}.`)))),
    snapshot.stale_seconds !== undefined &&
      createElement("p", {}, `The records below were last updated ${formatNumber(snapshot.stale_seconds)} s ago. They are final, but later ones may be missing.`));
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
  return createEpoch("div", { class: "epoch open", "data-key": `pending-${epoch}` }, epoch, ...state);
}

export function renderEpochs(snapshot, selectedID) {
  const tiles = snapshot.verdicts.map((verdict) => createEpoch("a",
    { class: `epoch ${verdict.outcome}`, "data-key": verdict.id, href: `#${verdict.id}`, "aria-current": verdict.id === selectedID },
    verdict.epoch, verdict.outcome, verdict.log === snapshot.log ? describeCoverage(verdict) : `earlier log ${verdict.log.slice(0, 8)}`));
  const latest = findLatestVerdict(snapshot);
  const firstPending = latest ? latest.epoch + 1 : snapshot.progress.decided_epochs;
  const lastPending = Math.min(Math.floor(snapshot.tip_height / snapshot.ledger.epoch_blocks), firstPending + maxPendingEpochs);
  for (let epoch = firstPending; epoch <= lastPending; epoch++) tiles.push(createPendingEpoch(snapshot, epoch));
  setChildren("epochs", tiles.reverse());
}

export function renderDelay({ delay, diagnosis, ledger, tip_height, aggregators, unreachable_aggregators }) {
  const describeAggregator = (aggregator) => {
    const isListed = (endpoints) => endpoints?.some((endpoint) => endpoint.public_key === aggregator.public_key);
    if (isListed(unreachable_aggregators)) return createLabel("unverified", "unreachable");
    if (diagnosis.ledger_at_fault) return createLabel("", "waits for the ledger");
    if (tip_height < getWindowEnd(ledger, delay.epoch)) return createLabel("", "nothing due");
    if (isListed(delay.missing_bundles)) return createLabel("unverified", "bundle missing");
    if (isListed(delay.missing_reports)) return createLabel("unverified", "report missing");
    return delay.server ? createLabel("", "waits for the server") : createLabel("consistent", "posted");
  };
  setChildren("delay", createElement("p", { class: "sentence" }, `${diagnosis.next_verdict}.`),
    createTable(["Aggregator", "State"], aggregators.map((aggregator) => [createElement("code", {}, aggregator.url), describeAggregator(aggregator)])));
}
