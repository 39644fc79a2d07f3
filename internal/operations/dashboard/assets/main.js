import { renderDelay, renderEpochs, renderStatus, setHeadline } from "./audit.js";
import { renderChain, renderOrphans } from "./chain.js";
import { createElement, createShape, formatNumber, setChildren } from "./dom.js";
import { parseSearch, renderConvictions, renderLogs, renderSelection } from "./records.js";

const pollIntervalMillis = 500, requestTimeoutMillis = 5000, searchTimeoutMillis = 15000, retryDelayMillis = 2000, averagedSampleCount = 2;
const loadSeries = {
  reads_per_second: "reads/s", writes_per_second: "writes/s", ledger_writes_per_second: "ledger writes/s", cosigning_lag_ms: "ms cosigning lag",
};

let snapshot, selection = {};

function createSeries(label, values, isKnown) {
  const peak = Math.max(1, ...values) * 1.1, recent = values.slice(-averagedSampleCount);
  const points = values.map((value, index) => `${index / Math.max(1, values.length - 1)},${1 - value / peak}`).join(" ");
  return createElement("div", { class: "series" },
    createElement("div", {},
      createElement("strong", {}, isKnown ? formatNumber(recent.reduce((sum, value) => sum + value / recent.length, 0)) : "unknown"), createElement("small", {}, label)),
    createShape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true },
      createShape("polygon", { points: `0,1 ${points} 1,1` }), createShape("polyline", { points })));
}

function describeConfirmedShare(samples) {
  const sumField = (field) => samples.reduce((sum, sample) => sum + sample[field], 0);
  const confirmed = sumField("confirmed_per_second"), total = confirmed + sumField("unconfirmed_per_second");
  return total === 0 ? "No operation has asked for a confirmation." : `${Math.floor(1000 * (confirmed / total)) / 10}% of the operations that asked for a confirmation got it with the response.`;
}

function renderLoad({ load, diagnosis }) {
  const samples = load ?? [], latest = samples.at(-1);
  setChildren("load-summary", latest && `last ${samples.length} s · ${latest.serving_server_count} of ${latest.server_count} servers serving`);
  const isKnown = (field, sample = latest) => sample && (field === "ledger_writes_per_second" ? sample[field] !== null : !sample.unknown);
  const listKnownValues = (field) => samples.filter((sample) => isKnown(field, sample)).map((sample) => sample[field]);
  setChildren("load", Object.entries(loadSeries).map(([field, label]) => createSeries(label, listKnownValues(field), isKnown(field))),
    createElement("p", {}, isKnown("confirmed_per_second") ? describeConfirmedShare(samples) : "No server has reported its load."), createElement("p", { class: "muted" }, `Voter restart: ${diagnosis.restart}.`));
}

async function fetchJSON(path, timeoutMillis) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMillis) }).catch(() => {
    throw new Error("the dashboard's process does not answer");
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

// The selection has its position only after the first snapshot has shown the page.
function focusSelection() {
  if (!snapshot || !selection.needsFocus) return;
  selection.needsFocus = false;
  const element = document.getElementById("selection");
  element.focus({ preventScroll: true });
  element.scrollIntoView({ block: "nearest" });
}

async function pollSnapshot() {
  const main = document.querySelector("main"), failure = document.getElementById("failure");
  try {
    snapshot = { ...await fetchJSON("snapshot.json", requestTimeoutMillis), receivedMillis: Date.now() };
    main.hidden = false;
    for (const render of [renderStatus, renderConvictions, renderLogs, renderChain, renderOrphans, renderDelay, renderLoad]) render(snapshot);
    renderEpochs(snapshot, selection.id);
    renderSelection(selection, snapshot);
    failure.hidden = true;
    focusSelection();
  } catch (error) {
    setChildren("failure", `No current data: ${error.message}.`, snapshot && ` The data below is ${formatNumber((Date.now() - snapshot.receivedMillis) / 1000)} s old.`);
    setHeadline("unverified", "Disconnected", true);
    failure.hidden = false;
  }
  main.classList.toggle("stale", !failure.hidden);
  setTimeout(pollSnapshot, pollIntervalMillis);
}

// Repeats a failed request while the record is selected, because it may become final or reachable.
async function fetchEntry(current) {
  if (selection !== current) return;
  if (/^\.\.?$/.test(current.id)) { // The browser would resolve it as a path.
    current.error = `"${current.id}" is not an epoch number or a record ID`;
    return;
  }
  try {
    current.entry = await fetchJSON(`entries/${encodeURIComponent(current.id)}`, searchTimeoutMillis);
  } catch (error) {
    current.error = error.message;
    setTimeout(fetchEntry, retryDelayMillis, current);
  }
}

// Shows the record that the URL's fragment names.
async function loadSelection() {
  const current = selection = { id: location.hash.slice(1) };
  if (snapshot) renderEpochs(snapshot, current.id);
  renderSelection(current, snapshot);
  if (!current.id) return;
  await fetchEntry(current);
  if (selection !== current) return;
  renderSelection(current, snapshot);
  current.needsFocus = true;
  focusSelection();
}

document.getElementById("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const id = parseSearch(event.target.elements.query.value, snapshot);
  if (id === selection.id) loadSelection();
  else location.hash = id;
});
addEventListener("hashchange", loadSelection);
loadSelection();
pollSnapshot();
