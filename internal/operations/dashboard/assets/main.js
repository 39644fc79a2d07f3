import { renderConvictions, renderDelay, renderEpochs, renderStatus } from "./audit.js";
import { renderChain, renderOrphans } from "./chain.js";
import { createElement, createShape, formatNumber, setChildren } from "./dom.js";

const pollIntervalMillis = 500, requestTimeoutMillis = 5000, averagedSampleCount = 2;
const loadSeries = { reads_per_second: "reads/s", writes_per_second: "writes/s", ledger_writes_per_second: "ledger writes/s" };

let snapshot, selectedID;

function createSeries(label, values) {
  const peak = Math.max(1, ...values) * 1.1, recent = values.slice(-averagedSampleCount);
  const points = values.map((value, index) => `${index / Math.max(1, values.length - 1)},${1 - value / peak}`).join(" ");
  return createElement("div", { class: "series" },
    createElement("div", {},
      createElement("strong", {}, formatNumber(recent.reduce((sum, value) => sum + value / recent.length, 0))), createElement("small", {}, label)),
    createShape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true },
      createShape("polygon", { points: `0,1 ${points} 1,1` }), createShape("polyline", { points })));
}

function renderLoad({ load }) {
  const samples = load ?? [], latest = samples.at(-1);
  setChildren("load-summary", latest && `last ${samples.length} s · ${latest.serving_server_count} of ${latest.server_count} servers serving`);
  setChildren("load", Object.entries(loadSeries).map(([field, label]) => createSeries(label, samples.map((sample) => sample[field]))));
}

async function pollSnapshot() {
  const main = document.querySelector("main"), failure = document.getElementById("failure");
  try {
    const response = await fetch("snapshot.json", { signal: AbortSignal.timeout(requestTimeoutMillis) });
    if (!response.ok) throw new Error(await response.text());
    snapshot = await response.json();
    main.hidden = false;
    for (const render of [renderStatus, renderConvictions, renderChain, renderOrphans, renderDelay, renderLoad]) render(snapshot);
    renderEpochs(snapshot, selectedID);
    failure.hidden = true;
  } catch (error) {
    setChildren("failure", `No current data: ${error instanceof TypeError ? "the dashboard's process does not answer" : error.message.trim()}.`);
    document.getElementById("status").className = "badge";
    setChildren("status", "Disconnected");
    failure.hidden = false;
  }
  main.classList.toggle("stale", !failure.hidden);
  setTimeout(pollSnapshot, pollIntervalMillis);
}

document.getElementById("epochs").addEventListener("click", (event) => {
  selectedID = event.target.closest("button")?.dataset.id;
  renderEpochs(snapshot, selectedID);
});
pollSnapshot();
