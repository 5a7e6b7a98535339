// The two folded tables at the end of the page.

import { html, own } from "./dom.js";
import { unitOf } from "./parts.js";
import * as words from "./words.js";

const folded = (selector, id, heading, ...body) => html(selector, { id }, html("summary", heading), body);
const table = (rows) => html("table", html("tbody", rows));
const pair = (label, text) => html("tr", html("th", { scope: "row" }, label), html("td", text));
const section = (title) => html("tr.group", html("th", { colspan: 2, scope: "colgroup" }, title));

export function allFigures(data) {
  const rows = (name, field) => [
    section(unitOf(data, name) ? `${name} (${unitOf(data, name)})` : name),
    pair("Routers that report it", words.count(field.count)),
    field.mean && pair("Mean", words.range(field.mean, 6)),
    field.plausible_mean && pair("Mean of plausible values", words.range(field.plausible_mean, 6)),
    field.trimmed_mean && pair("Trimmed mean", words.range(field.trimmed_mean)),
    field.sum && pair("Sum", words.range(field.sum, 6)),
    Object.entries(field.correlations ?? {}).map(([other, r]) => pair(`Correlation with ${other}`, words.range(r, 3))),
    field.variance && pair("Variance", words.range(field.variance, 6)),
    Object.entries(field.percentiles ?? {}).map(([p, span]) => pair(words.percentile(p), words.range(span))),
    field.implausible && pair("Implausible values", words.count(field.implausible)),
    Object.entries(field.fractions ?? {}).map(([group, n]) => [
      pair(`Routers in ${group}`, words.count(own(field.counts, group))),
      pair(`Share in ${group}`, words.range(n, 6)),
    ]),
  ];
  return folded("details.card.answered", "figures", "Every figure, with its bounds", table(Object.entries(data.answer.fields).map(([name, field]) => rows(name, field))));
}

// health is the one place for the protocol's words.
export function health({ status, answer, refusal }) {
  const problems = status.problems ?? [];
  const { epoch } = refusal ?? answer;
  return folded("details.card", "health", problems.length > 0 ? `For the operator: ${problems.length} to look at` : "For the operator",
    html("div", problems.map((p) => html("p.problem", words.sentence(p.detail ?? p.kind.replaceAll("_", " "))))),
    table([
      pair("Epoch", `${epoch.id}, ${words.clock(epoch.start)} to ${words.clock(epoch.end)}`),
      refusal ? pair("Not converged", refusal.reason) : pair("Scope", `${answer.scope.kind}, side ${answer.scope.side}`),
      status.not_mixing && pair("Not mixing", status.not_mixing),
      pair("Revision of the questions", String(status.revision.active)),
      pair("Running for", words.span(status.uptime_seconds)),
      pair("Sent to other routers", `${words.format(status.traffic.sent_bytes / Math.max(1, status.uptime_seconds), 2)} bytes a second`),
      pair("Version", status.version),
    ]));
}
