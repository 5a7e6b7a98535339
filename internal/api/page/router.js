// The cards about this router: how its line compares, and what the models make of it.

import { bar, rankScale } from "./charts.js";
import { html, own } from "./dom.js";
import { big, everyone, groupOf, heading, note, partial, titleOf, unitOf } from "./parts.js";
import * as words from "./words.js";

const MAX_NUMBERS = 8;
const MAX_CLASSES = 4;

function comparison(data, name, ranks) {
  const [{ verdict, median, group }] = ranks;
  const { unit, lower = "lower", higher = "higher" } = own(data.questions.fields, name) ?? {};
  const edges = own(data.answer.fields, name)?.histogram?.edges;
  const among = partial(data) ? `reach${group ? ` in ${group}` : ""}` : group ?? "the mesh";
  return [
    html("p.verdict", words.sentence(verdict)),
    words.served(median) && html("p.typical", `The middle router in ${among} has ${words.withUnit(words.binRange(median, edges), unit)}.`),
    ranks.map((rank) => html("div", html("p.rank", words.sentence(rank.text)), rankScale(rank))),
    html("p.ends", { "aria-hidden": "true" }, html("span", lower), html("span", higher)),
  ];
}

export function standing(data) {
  const lapse = (name) => data.lapses?.find((l) => l.field === name);
  const entries = Object.entries(data.record);
  // Within its own group first: "is my line bad for my region?"
  const place = ({ by }) => (!by ? 2 : by === data.losses.by ? 0 : 1);
  const ranksOf = (name) => (data.ranks ?? []).filter((r) => r.field === name).sort((a, b) => place(a) - place(b));
  const numbers = entries.filter(([, v]) => typeof v === "number").sort(([a], [b]) => ranksOf(b).length - ranksOf(a).length);
  const line = ([name, v]) =>
    html("div.standing",
      html("h3", titleOf(data, name)),
      big(words.format(v), lapse(name)?.unit ?? unitOf(data, name)),
      html("div.answered", lapse(name) && note(`Not counted: ${lapse(name).why}`), ranksOf(name).length > 0 && comparison(data, name, ranksOf(name))));
  const tag = ([name, v]) => html("span.tag", `${titleOf(data, name)}: `, html("b", v), lapse(name) ? " (not counted)" : groupOf(data, name) !== v && ` (counted as ${groupOf(data, name)})`);
  const failed = (data.status.live ?? []).filter((f) => f.state === "failed").map((f) => titleOf(data, f.field));
  return html("section.card", { id: "standing" },
    heading("This router", entries.filter(([, v]) => typeof v === "string").map(tag)),
    entries.length === 0 && note("It has no record yet, so it adds only to the number of routers."),
    failed.length > 0 && note(`Missing, since the router could not read them: ${failed.join(", ")}. “tidepool status” says why.`),
    html("div.standings", numbers.slice(0, MAX_NUMBERS).map(line)));
}

function guess(data, { model, class: best, certain, probabilities, missing_features, score }) {
  const field = own(data.questions.models, model)?.class;
  if (!field) return undefined;
  const what = titleOf(data, field).toLowerCase();
  const known = Object.keys(own(data.answer.models, model).feature_counts).filter((name) => !missing_features.includes(name));
  const real = groupOf(data, field);
  const clues = words.list(known.map((name) => titleOf(data, name).toLowerCase()));
  const sentences = known.length === 0
    ? [`This router has none of the values that the guess goes by, so the commonest ${what} wins: ${best}.`]
    : [`Going by its ${clues}, this router looks most like those whose ${what} is ${best}.`];
  if (!certain) sentences.push("It is too close to call.");
  if (real !== undefined) sentences.push(real === best ? "That matches its record." : `Its record says ${own(data.record, field)}.`);
  if (words.served(score?.accuracy) && words.served(score.baseline)) {
    sentences.push(`Such guesses are right for ${words.percent(score.accuracy)} of routers, and always naming the commonest ${what} for ${words.percent(score.baseline)}.`);
    if (!score.better_than_baseline) sentences.push("So the model is no better than that.");
  }
  const row = (p) => html(p.class === real ? "div.row.mine" : "div.row", html("span.name", p.class), bar(p, 1, "width"), html("span.figure", words.chance(p)));
  return html("section.card.answered", { id: `model-${model}` },
    heading(`Guessing the ${what}`),
    html("p.lead", sentences.join(" ")),
    html("div.rows.chances", probabilities.filter((p, i) => i < MAX_CLASSES || p.class === real).map(row)),
    note(`Each chance is learned from the values of ${everyone(data)}.`));
}

export const guesses = (data) => data.predictions.map((p) => guess(data, p)).filter(Boolean);
