// Polls the node and redraws. Figures are never left in view once the node stops serving them.
// Their cards stay, blank, so that the page keeps its length and the reader their place.

import { asks } from "./asks.js";
import { categories, histograms, percentiles, tiles } from "./cards.js";
import { allFigures, health } from "./details.js";
import { holdingStill, html, patch } from "./dom.js";
import { history } from "./history.js";
import { load, newer } from "./node.js";
import { notices, stateOf } from "./notices.js";
import { countsNoOther } from "./parts.js";
import { privacy } from "./privacy.js";
import { regressions } from "./regressions.js";
import { guesses, standing } from "./router.js";
import { span } from "./words.js";

let data; // what the node last said, over the last answer that it gave
let replying = true;
let polls = 0;
let timer;

// view is what the reader has chosen.
const view = {
  period: "hour",
  order: new Map(),
  point(pointed) {
    if (JSON.stringify(pointed) === JSON.stringify(view.pointed)) return;
    view.pointed = pointed;
    draw();
  },
  choose(choice) {
    Object.assign(view, choice);
    draw();
    poll();
  },
};

const pollMs = () => 1000 * Math.min(5, Math.max(1, (data?.status.epoch_seconds ?? 0) / 8));

// An answer lasts one epoch. The next is given two polls to arrive, as after a phone has slept.
const expired = () => data?.answer && !data.refusal && Date.now() - data.endedAt > 1000 * data.status.epoch_seconds + 2 * pollMs();

function setText(id, text) {
  const element = document.getElementById(id);
  if (element.textContent !== text) element.textContent = text; // a screen reader announces every change
}

function cards() {
  if (!data.answer || countsNoOther(data)) return [standing(data), asks(data), history(data, view), privacy(data), health(data)];
  const stacks = { left: [...histograms(data, view), ...percentiles(data, view)], right: [...categories(data, view), ...guesses(data), ...regressions(data)] };
  return [
    standing(data),
    tiles(data),
    asks(data),
    html("div.stacks", { id: "stacks" }, Object.entries(stacks).map(([id, stack]) => stack.length > 0 && html("div.stack", { id }, stack))),
    history(data, view),
    allFigures(data),
    privacy(data),
    health(data),
  ];
}

function drawHeader() {
  const state = stateOf(data, replying, expired());
  Object.assign(document.body.dataset, { state: state.kind, blank: state.blank ?? "" });
  setText("state", state.label);
  setText("age", state.blank ? "" : `${span((Date.now() - data.endedAt) / 1000)} old`);
  if (data) {
    setText("mesh", data.status.mesh);
    document.title = `${data.status.mesh} · Tidepool`;
  }
}

function draw() {
  drawHeader();
  holdingStill(() => patch(document.querySelector("main"), [...notices(data, replying, expired()), ...(data ? cards() : [])].filter(Boolean)));
}

async function poll() {
  const mine = ++polls;
  clearTimeout(timer);
  const fresh = await load({ period: view.period, ...view.group }).catch(() => undefined);
  if (mine !== polls) return; // a later choice has overtaken it
  replying = fresh !== undefined;
  if (fresh) data = fresh.answer || !data ? fresh : { ...data, ...fresh };
  if (!document.hidden) {
    timer = setTimeout(poll, pollMs());
    if (fresh?.answer) follow(fresh.answer);
  }
  draw();
}

// follow shows the next answer as it comes. Polls are still needed for the status and the record.
let following = false;
async function follow(answer) {
  if (following) return;
  following = true;
  const came = await newer(answer).catch(() => false);
  following = false;
  if (came) poll();
}

document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  draw();
  poll();
});
setInterval(() => data && (expired() ? draw() : drawHeader()), 1000);
poll();
