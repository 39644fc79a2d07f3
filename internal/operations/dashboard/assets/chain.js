import { createElement, createLabel, createShape, createTable, formatNumber, setChildren } from "./dom.js";

const blockSize = 16, columnWidth = 21, laneHeight = 28, topMargin = 20, maxLanes = 4;

// Returns the lane of each block hash: 0 on the canonical branch, and otherwise the lane of its side branch.
function assignLanes(blocks) {
  const lanes = new Map(), laneEnds = [null];
  for (const block of blocks) {
    let lane = block.canonical ? 0 : laneEnds.findIndex((end) => end?.hash === block.parent);
    if (lane < 0) lane = laneEnds.findIndex((end) => end && end.height < block.height - 1);
    if (lane < 0) lane = Math.min(laneEnds.length, maxLanes - 1);
    if (lane > 0) laneEnds[lane] = block;
    lanes.set(block.hash, lane);
  }
  return lanes;
}

function createBlock(block, { x, y }, finalHeight) {
  const kinds = block.kinds ?? [];
  const state = !block.canonical ? "side" : block.height <= finalHeight ? "final" : "tentative";
  return createShape("g", { class: kinds.includes("evidence") ? "evidence" : state },
    createShape("title", {}, `Block ${block.height} (${block.hash.slice(0, 8)}) by validator ${block.leader}: ${kinds.join(", ") || "no audit transaction"}`),
    createShape("rect", { x: x - blockSize / 2, y: y - blockSize / 2, width: blockSize, height: blockSize, rx: 4 }),
    block.writes > 0 && createShape("text", { x, y: y + 3.5 }, String(Math.min(block.writes, 99))));
}

export function renderChain({ chain, diagnosis, ledger, tip_height, final_height }) {
  const width = document.getElementById("chain").clientWidth;
  const lastHeight = Math.min(chain.blocks?.at(-1)?.height ?? 0, tip_height + 8);
  const firstHeight = Math.max(0, lastHeight + 1 - Math.floor(width / columnWidth));
  const blocks = (chain.blocks ?? []).filter((block) => block.height >= firstHeight && block.height <= lastHeight);
  const lanes = assignLanes(blocks);
  const height = topMargin + laneHeight * (Math.max(1, ...lanes.values()) + 1);
  const positions = new Map(blocks.map((block) => [block.hash, {
    x: (block.height - firstHeight + 0.5) * columnWidth, y: topMargin + blockSize / 2 + lanes.get(block.hash) * laneHeight,
  }]));
  const background = blocks.flatMap((block) => {
    const { x, y } = positions.get(block.hash), parent = positions.get(block.parent);
    const isBoundary = block.canonical && block.height % ledger.epoch_blocks === 0;
    const hasLabel = (isBoundary || (block.canonical && block.height % 10 === 0)) && x > columnWidth && x < width - columnWidth;
    return [
      parent && createShape("path", { class: "link", d: `M${parent.x} ${parent.y}Q${parent.x} ${y} ${x} ${y}` }),
      isBoundary && createShape("path", { class: "boundary", d: `M${x - columnWidth / 2} 14V${height}` }),
      hasLabel && createShape("text", { x, y: 11 }, isBoundary ? `epoch ${block.height / ledger.epoch_blocks}` : formatNumber(block.height)),
    ];
  });
  setChildren("chain", createShape("svg", { width, height, role: "img", "aria-label": "Recent blocks and their branches" },
    background, blocks.map((block) => createBlock(block, positions.get(block.hash), final_height))));
  setChildren("ledger-summary", `tip ${formatNumber(tip_height)} · final ${formatNumber(final_height)} · ` +
    `${diagnosis.validators} · ${ledger.finality} finality`);
}

export function renderOrphans({ chain }) {
  if (chain.ready_validator_count === 0) {
    setChildren("orphan-summary");
    setChildren("orphans", createElement("p", { class: "muted" }, "Unknown: no validator answers."));
    return;
  }
  setChildren("orphan-summary", `${formatNumber(chain.orphaned_count)} in all, ${formatNumber(chain.reposted_count)} reposted`);
  const orphans = (chain.orphans ?? []).toReversed().toSorted((left, right) => (right.kind === "evidence") - (left.kind === "evidence"));
  setChildren("orphans", orphans.length === 0
    ? createElement("p", { class: "muted" }, "No recent fork has orphaned a transaction.")
    : createTable(["Transaction", "Orphaned at", "Reposted at"], orphans.map((orphan) => [
      createElement("span", { title: orphan.hash }, orphan.kind === "evidence" ? createLabel("convicted", orphan.kind) : orphan.kind),
      formatNumber(orphan.height),
      orphan.reposted_height ? createLabel("consistent", formatNumber(orphan.reposted_height)) : createLabel("", "pending or superseded"),
    ])));
}
