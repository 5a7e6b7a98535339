// The answers to an operator's one-off questions. Each says when it was true, since it outlasts its epoch.

import { html } from "./dom.js";
import { heading, note } from "./parts.js";
import * as words from "./words.js";

const ALL_DIGITS = 17;
const LACKING = { min_group: "too few to show", no_values: "no values" };

const table = (...lines) => html("table", html("tbody", lines));
const pair = (label, text) => html("tr", html("th", { scope: "row" }, label), html("td", text));
const isList = (column) => column.kind === "top" || column.kind === "bottom";

const squared = (unit) => unit && `${unit.length > 1 ? `(${unit})` : unit}²`;

function figure(column, { status = "ok", value, low, high, exact }) {
  if (status !== "ok") return LACKING[status] ?? words.REFUSED;
  if (column.kind === "count") return words.count({ low, high });
  const unit = column.kind === "variance" ? squared(column.unit) : column.unit;
  if (exact === undefined) return words.withUnit(words.range({ low, high }, 3), unit);
  return words.withUnit(words.format(value, ALL_DIGITS), unit) + (exact ? "" : ` or ${column.kind === "min" ? "less" : "more"}`);
}

// rows keeps to two columns, which fit a phone: a group with several figures has a line for each.
function rows(answer) {
  const columns = answer.columns.filter((column) => !isList(column));
  const name = (row) => answer.by.map((by, i) => [i > 0 && ", ", row.by[by] === null ? html("i", `no ${by}`) : html("bdi", row.by[by])]);
  const title = (text) => html("tr.group", html("th", { colspan: 2, scope: "colgroup" }, text));
  const cell = (row, column) => figure(column, row.figures[column.name]);
  if (answer.by.length > 0 && columns.length === 1) return table(title(columns[0].name), answer.rows.map((row) => pair(name(row), cell(row, columns[0]))));
  const counted = columns.some((column) => !column.field);
  const lead = (row) => (answer.by.length > 0 ? title(name(row)) : !counted && pair("Matching", words.count(row.count)));
  return table(answer.rows.map((row) => [lead(row), columns.map((column) => pair(column.name, cell(row, column)))]));
}

function list(column, listed) {
  const item = ({ value, name }) => pair(name ? html("bdi", name) : html("i", "no name"), figure(column, { value, exact: true }));
  return [
    html("h3", column.name),
    listed.values ? table(listed.values.map(item)) : note(words.sentence(figure(column, listed))),
    listed.exact === false && note("This list may lack some routers."),
  ];
}

function answered(data, answer) {
  if (answer.status === "too_large") return note("The routers fall into too many groups for an answer.");
  const whom = answer.scope.alone ? "this router alone" : answer.scope.kind === "partition" ? "only the routers in reach" : "the whole network";
  return [
    note(`As of ${words.moment(answer.epoch.end, data.now, true)}, for ${whom}: ${words.count(answer.count)} in all.`),
    answer.missed.high > 0 && note(`${words.count(answer.missed)} had not heard the question, and are in no figure.`),
    rows(answer),
    answer.columns.filter(isList).map((column) => list(column, answer.rows[0].figures[column.name])),
    answer.rows.length === 0 && note("No router was found to match."),
    answer.unseen > 0 && note(`A group without a row may still have up to ${words.routers(answer.unseen)}.`),
    answer.sampled && note("So many values occur that the rarer ones shown are a sample."),
  ];
}

export function asks(data) {
  const one = ({ id, question, state, cause, answer }) =>
    html("div.ask", { id: `ask-${id}` }, html("p", html("code", question)),
      state === "ended" && note("This question has ended."),
      cause && note(`${words.sentence(cause)}.`),
      answer ? answered(data, answer) : note(state === "ended" ? "This router got no answer." : "Waiting for the answer."));
  return data.asks?.length > 0 && html("section.card", { id: "asks" }, heading("Asked by the operator"), data.asks.map(one));
}
