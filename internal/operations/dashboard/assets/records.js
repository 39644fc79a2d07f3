import { createElement, createTable, formatTime, setChildren } from "./dom.js";

const createLink = (entry, text = entry.id) => createElement("a", { href: `#${entry.id}` }, text);
const createDownloadLink = (entry, text) => createElement("a", { href: `records/${entry.record_index}`, download: "" }, text);

function describeLastConsistent({ last_consistent, has_no_consistent }) {
  if (!last_consistent) return `${has_no_consistent ? "No epoch of this log was consistent. " : ""}Any unconfirmed read may have been stale. `;
  return ["The last consistent epoch is ", createLink(last_consistent, `epoch ${last_consistent.epoch}`),
    ". Any unconfirmed read that was not attested by that epoch may have been stale, whenever it took place. "];
}

const describeServedVersion = ({ served_version, has_other_record }) =>
  has_other_record ? `${served_version}, with another record` : String(served_version ?? "");

function describeCoverage(entry, snapshot) {
  if (entry.outcome !== "unverified" || !snapshot) return [];
  const isCovering = (verdict) => verdict?.log === entry.log && verdict.epoch > entry.epoch && verdict.outcome === "consistent";
  if ([...snapshot.verdicts, snapshot.last_consistent].some(isCovering)) return ["A later consistent verdict covers this epoch, so its alarm has ended."];
  const isRecent = snapshot.verdicts.some((verdict) => verdict.id === entry.id);
  return [isRecent ? "No later verdict has covered it yet." : "'tallyrod verdicts --all' shows whether a later verdict has covered it."];
}

export function renderConvictions(snapshot) {
  const { convictions, conviction_count } = snapshot, first = convictions.find((conviction) => conviction.number === 0);
  document.getElementById("convictions").hidden = convictions.length === 0;
  const ordered = convictions.toSorted((left, right) => Boolean(right.key) - Boolean(left.key));
  setChildren("convictions",
    createElement("h2", {}, "The server cheated",
      createElement("small", {}, `${conviction_count} final conviction${conviction_count === 1 ? "" : "s"}`, first && `, the first at ${formatTime(first.time)}`)),
    createElement("p", {}, describeLastConsistent(snapshot), "The evidence does not identify the victim. ",
      createElement("span", { class: "muted" }, "Runbook: Convicted.")),
    createElement("div", { class: "scrolling" }, createTable(["Key", "Version served", "Current version", "Evidence", "Time", "Record", "File"], ordered.map((conviction) => [
      conviction.key ? createElement("code", {}, conviction.key) : createElement("span", { class: "muted" }, "not named"),
      describeServedVersion(conviction), String(conviction.current_version ?? ""), conviction.evidence, formatTime(conviction.time),
      createLink(conviction), createDownloadLink(conviction, "Download"),
    ]), ordered.map((conviction) => conviction.id))),
    convictions.length < conviction_count &&
      createElement("p", { class: "muted" }, `${convictions.length} are listed. Search for conviction-N to see another.`));
}

const formatID = (kind, number, log) => `${kind}-${number}${log.id_suffix}`;
const createRecordLink = (kind, number, log, text) => createLink({ id: formatID(kind, number, log) }, text);
const getRange = (kind, log) => kind === "epoch" ? [log.first_epoch, log.end_epoch] : [0, log.conviction_count];

// Returns the logs that have the record, oldest first. Before any migration, the snapshot itself describes the only log.
function findLogs(kind, number, snapshot) {
  const logs = snapshot.generation > 0 ? snapshot.logs ?? [] : [{ ...snapshot, first_epoch: 0, end_epoch: snapshot.progress.decided_epochs }];
  return logs.filter((log) => {
    const [first, end] = getRange(kind, log);
    return first <= number && number < end;
  });
}

function describeRange(kind, log) {
  const [first, end] = getRange(kind, log);
  if (first === end) return "none";
  return [createRecordLink(kind, first, log, `${kind} ${first}`), ...end > first + 1 ? [" to ", createRecordLink(kind, end - 1, log, `${kind} ${end - 1}`)] : []];
}

export function renderLogs({ logs = [], loading_logs, generation, log: latestLog }) {
  const ordered = logs.toReversed();
  document.getElementById("logs").hidden = !generation;
  setChildren("logs", createElement("h2", {}, "Logs", loading_logs && createElement("small", {}, "incomplete: earlier records are still loading")),
    createTable(["Log", "Verdicts", "Convictions"], ordered.map((log) => [
      [createElement("code", {}, log.log.slice(0, 8)), log.log === latestLog && " current"], describeRange("epoch", log), describeRange("conviction", log),
    ]), ordered.map((log) => log.log)));
}

// Returns the record ID that a search stands for. An ID such as epoch-7 is that of the first log's record, if there is one.
// Otherwise a number is an epoch, and the record is that of the latest log that has it.
export function parseSearch(text, snapshot) {
  const query = text.trim().toLowerCase(), match = /^(epoch|conviction)?[\s-]*(\d+)$/.exec(query);
  if (!match) return query;
  const kind = match[1] ?? "epoch", number = Number(match[2]), logs = findLogs(kind, number, snapshot), firstLog = { id_suffix: "" };
  const isID = query === formatID(kind, number, firstLog);
  if (isID && (snapshot.loading_logs || logs.some((log) => !log.id_suffix))) return query;
  return formatID(kind, number, logs.at(-1) ?? (snapshot.loading_logs ? firstLog : snapshot));
}

// Links the previous and the next record of the entry's log, and those with its number in other logs.
function listRelatedLinks(entry, snapshot) {
  const [kind, number] = entry.outcome ? ["epoch", entry.epoch] : ["conviction", entry.number];
  const linkAdjacent = (adjacent, label) =>
    findLogs(kind, adjacent, snapshot).filter((log) => log.log === entry.log).map((log) => createRecordLink(kind, adjacent, log, `${label} ${kind}`));
  return [...linkAdjacent(number - 1, "Previous"), ...linkAdjacent(number + 1, "Next"),
    ...findLogs(kind, number, snapshot).filter((log) => log.log !== entry.log).map((log) => createRecordLink(kind, number, log, `${kind} ${number} of log ${log.log.slice(0, 8)}`))];
}

// selection has an id, and then an entry or an error.
export function renderSelection({ id, entry, error }, snapshot) {
  if (!entry) return setChildren("selection", id && createElement("p", {}, error ?? `Looking for ${id}…`));
  setChildren("selection",
    createElement("h3", {}, entry.id, createElement("small", { class: "muted" }, ` ${formatTime(entry.time)}`, snapshot?.generation > 0 && ` · log ${entry.log.slice(0, 8)}`)),
    createElement("ul", {}, [...entry.explanation, ...describeCoverage(entry, snapshot)].map((sentence) => createElement("li", {}, sentence))),
    createElement("p", { class: "actions" },
      createDownloadLink(entry, `Download ${entry.id}.json`), createElement("a", { href: "genesis.json", download: "" }, "genesis.json"), createLink(entry, "Link to this record"),
      createElement("code", { class: "muted" }, `tallyrod verify ${entry.id}.json --genesis genesis.json`)),
    snapshot && createElement("p", { class: "actions" }, listRelatedLinks(entry, snapshot)));
}
