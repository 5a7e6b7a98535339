// Pieces that several cards use. A card is drawn from what the node last said (data)
// and what the reader has chosen (view). One with the class "answered" is blank while the node has no answer.

import { html, own } from "./dom.js";
import { REFUSED, title } from "./words.js";

export const note = (...text) => html("p.note", text);
export const unitOf = (data, name) => own(data.questions.fields, name)?.unit;
export const partial = (data) => data.answer?.scope.kind === "partition";
export const everyone = (data) => (partial(data) ? "all routers in reach" : "all routers");
// The answer is asked for first, so it and the status can be a moment apart.
export const alone = (data) => data.status.alone || (!data.refusal && data.answer.scope.alone);
// In a new mesh the first answers have only its first router. That router's figures are only its record again.
export const countsNoOther = (data) => data.answer.count.high < 2;
export const fieldsWith = (data, key) => Object.entries(data.answer.fields).filter(([, field]) => field[key]);
export const heading = (text, ...beside) => html("div.heading", html("h2", text), beside);

// titleOf keeps the unit in a name that another field would share without it.
export function titleOf(data, name) {
  const short = (field) => title(field, unitOf(data, field));
  return Object.keys(data.questions.fields).some((other) => other !== name && short(other) === short(name)) ? title(name) : short(name);
}

// groupOf gives the value under which this router is counted: an open category takes any that it does not list for "other".
export function groupOf(data, name) {
  const [value, field] = [own(data.record, name), own(data.questions.fields, name)];
  if (typeof value !== "string" || !field?.open) return value;
  const listed = (text) => field.values.find((v) => v.toLowerCase() === text.toLowerCase());
  return listed(value) ?? listed("other");
}

export function chip(view, id, label, pressed, choice) {
  return html("button.chip", { id, "aria-pressed": pressed, on: { click: () => view.choose(choice) } }, label);
}

// big shows a figure as large as its length allows.
export function big(text, unit) {
  if (text === REFUSED) return html("p.big.none", text);
  return html("p.big", { style: { "--letters": text.length } }, text, unit && html("small", unit));
}

// stepOf is the seconds from one answer to the next.
export const stepOf = (status) => status.step_seconds ?? status.epoch_seconds / 2;
