// Asks the node for all that the page shows. A router is slow, so nothing is asked for twice.

import { stepOf } from "./parts.js";
import { inPercent } from "./percent.js";

const TIMEOUT_MS = 8000;
const MAX_MODELS = 3;

const request = (path, options) => fetch(`v1/${path}`, { signal: AbortSignal.timeout(TIMEOUT_MS), ...options });

// optional gives undefined where the node replies that it has no such thing.
async function optional(path, options) {
  const response = await request(path, options);
  return response.ok ? response.json() : undefined;
}

async function required(path) {
  const body = await optional(path);
  if (!body) throw new Error(`${path} was refused`);
  return body;
}

const remembered = new Map();

// once repeats a call only when what it depends on has changed.
async function once(name, dependsOn, call) {
  const key = JSON.stringify(dependsOn);
  if (remembered.get(name)?.key !== key) remembered.set(name, { key, value: await call() });
  return remembered.get(name).value;
}

// placeOf finds where a record stands in an answer, and what the models make of it.
async function placeOf(record, answer) {
  const ranks = await optional(`ranks?epoch=${answer.epoch.id}`);
  const lapses = ranks?.lapses ?? [];
  const body = JSON.stringify(Object.fromEntries(Object.entries(record).filter(([name]) => !lapses.some((l) => l.field === name))));
  const predict = (model) => optional(`models/${encodeURIComponent(model)}/predict?epoch=${answer.epoch.id}`, { method: "POST", body });
  const predictions = await Promise.all(Object.keys(answer.models).slice(0, MAX_MODELS).map(predict));
  return { ranks: ranks?.ranks ?? [], lapses, predictions: predictions.filter(Boolean) };
}

// stretchOf is the same for answers of which the node's history takes only the first, unless their label or revision differs.
const stretchOf = (answer, status) => Math.floor(answer.epoch.id / Math.floor(Math.round(status.epoch_seconds / stepOf(status)) / 2));

// newer tells whether an answer is followed by another before it expires.
export const newer = async (answer) => (await optional(`stats?after=${answer.epoch.id}`, { signal: null }))?.epoch.id > answer.epoch.id;

// load rejects if the node does not reply. While it has no answer, the result has none either.
export async function load(historyQuery) {
  const stats = await request("stats");
  const endedAt = Date.now() - Number(stats.headers.get("Tidepool-Age")) * 1000;
  const body = await stats.json();
  const answer = stats.ok ? body : undefined;
  const [status, record, privacy] = await Promise.all([required("status"), required("record"), required("privacy")]);
  const moment = [status.node_id, body.epoch, stats.ok];
  const landmark = answer ? [status.node_id, stretchOf(answer, status), answer.scope.kind, answer.revision] : moment;
  const [questions, losses, history, place] = await Promise.all([
    // A revision's number would not do: the winner of a conflict has the loser's.
    once("questions", [moment, answer?.scope.side, status.revision], () => required(answer ? `questions?epoch=${answer.epoch.id}` : "questions")),
    once("losses", landmark, () => required("losses")),
    once("history", [landmark, historyQuery], () => optional(`history?${new URLSearchParams(historyQuery)}`)),
    answer && once("place", [moment, record], () => placeOf(record, answer)),
  ]);
  const { asks } = (await optional("asks")) ?? {};
  const shared = { status, record, asks, privacy, questions, losses, history, historyQuery, now: Date.parse(status.mesh_time) };
  const withheld = privacy.withheld.map((field) => ({ field, why: "it is withheld from the mesh" }));
  const lapses = [...((answer ? place : status).lapses ?? []), ...withheld];
  return inPercent(answer ? { ...shared, answer, endedAt, ...place, lapses } : { ...shared, refusal: body, lapses });
}
