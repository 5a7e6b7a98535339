// The card that shows one figure over the last hour, day or month, and the outages that are over.

import { html, own } from "./dom.js";
import * as outages from "./outages.js";
import { chip, heading, note, titleOf, unitOf } from "./parts.js";
import { trend } from "./trend.js";
import * as words from "./words.js";

const countFigure = (group) => ({
  label: group === undefined ? "Routers" : `Routers in ${group}`,
  of: (p) => (group === undefined ? p.count : (own(p.dips, group) ?? own(p.counts, group))),
  describe: words.count,
  whole: true,
});

// fieldFigure is a field's "mean" or "sum": in the chosen group if the history has that, and else plainly of all routers.
// It is in the field's present unit, unless an earlier one is given, which may be "" for none.
function fieldFigure(data, name, kind, earlierUnit) {
  const { by, group } = data.historyQuery;
  const unit = earlierUnit ?? unitOf(data, name) ?? "";
  const inOtherUnit = (m) => m.field === name && (m.unit ?? "") !== unit;
  const find = (means) => {
    const found = means?.find((m) => m.field === name && !inOtherUnit(m));
    return kind === "mean" && found?.range && words.served(found.mean) ? { ...found.mean, ...found.range, own: found.mean } : found?.[kind];
  };
  const inUnit = (n, digits) => words.withUnit(words.range(n, digits), unit);
  const grouped = data.history.points.some((p) => find(p.group_means));
  const what = `${kind === "sum" ? "Total" : "Mean"} ${titleOf(data, name).toLowerCase()}${earlierUnit === undefined ? "" : ` [${unit || "no unit"}]`}`;
  return {
    label: group === undefined ? what : grouped ? `${what} in ${group}` : `${what}, all routers`,
    of: (p) => find(grouped ? p.group_means : p.means),
    describe: (n) => (n.own ? `${inUnit(n.own, 5)}, and in its step ${inUnit(n, 3)}` : inUnit(n, 5)),
    caveat: [
      data.history.points.some((p) => find(grouped ? p.group_means : p.means)?.own) && "The band holds every mean of each step.",
      group !== undefined && !grouped && `This figure is not kept by ${by.replaceAll("_", " ")}.`,
      data.history.points.some((p) => p.means?.some(inOtherUnit)) && "Figures in another unit are left out.",
    ].filter(Boolean).join(" "),
  };
}

function earlierUnits(data, name) {
  const units = new Set(data.history.points.flatMap((p) => p.means ?? []).filter((m) => m.field === name).map((m) => m.unit ?? ""));
  units.delete(unitOf(data, name) ?? "");
  return [...units];
}

const UNSAVED_SECONDS = { hour: 3600, day: 86400 };

const emptied = ({ status }, period) => status.uptime_seconds < UNSAVED_SECONDS[period] &&
  note(`This router keeps only the month through a restart. It started ${words.span(status.uptime_seconds)} ago.`);

// lacking names the fields that the reader cannot choose.
function lacking(data) {
  const fields = (data.history?.omitted_figures ?? []).filter((f) => f.figure === "mean" && f.group === undefined);
  return fields.length > 0 && note(`The history has no room for ${words.list(fields.map((f) => titleOf(data, f.field).toLowerCase()))}.`);
}

function earlier(data) {
  const [{ past = [], cut_off = [], out_of_reach = [] }, at] = [data.losses, outages.timesOf(data)];
  const lines = [
    ...past.map((l) => [l.until, outages.loss(l, at)]),
    ...cut_off.filter((c) => c.until).map((c) => [c.until, outages.cutOff(c, at)]),
    ...out_of_reach.map((l) => [l.until, `Seen from the smaller side, ${outages.loss(l, at)}`]),
  ];
  lines.sort(([a], [b]) => Date.parse(b) - Date.parse(a));
  return lines.length > 0 && html("div.past", html("h3", "Earlier falls"), lines.map(([, line]) => html("p", line)));
}

export function history(data, view) {
  const { period, group } = data.historyQuery; // what has arrived, which may lag the reader's choice
  const { points = [], cuts = [], step_seconds } = data.history ?? {};
  if (!data.answer && points.length === 0 && period === "hour") return undefined;
  const means = (points.findLast((p) => !p.alone)?.means ?? []).map((m) => m.field);
  const mean = means.includes(view.mean) ? view.mean : undefined;
  const summable = mean && unitOf(data, mean) !== "%";
  const summed = Boolean(summable && view.sum);
  const units = mean ? earlierUnits(data, mean) : [];
  const unit = units.find((each) => each === view.unit);
  const figure = mean ? fieldFigure(data, mean, summed ? "sum" : "mean", unit) : countFigure(group);
  const series = points.map((p) => ({ time: Date.parse(p.end), partition: p.scope === "partition", ...(p.alone ? { alone: true } : figure.of(p)) }));
  const drawn = series.some(words.served);
  const showsOutages = !mean && (group === undefined || data.historyQuery.by === data.losses.by);
  const worst = data.losses.current?.[0];
  const offered = view.group ?? (worst && { by: data.losses.by, group: worst.group });
  const end = Math.max(Date.parse((data.refusal ?? data.answer).epoch.end), series.at(-1)?.time ?? 0);
  return html("section.card", { id: "history" },
    heading("History", html("div.chips", ["hour", "day", "month"].map((p) => chip(view, `period-${p}`, words.sentence(p), p === view.period, { period: p })))),
    html("div.chips.figures",
      chip(view, "trend", "Routers", !mean && !view.group, { mean: undefined, group: undefined }),
      offered && chip(view, "trend-group", `Routers in ${offered.group}`, !mean && view.group !== undefined, { mean: undefined, group: offered }),
      means.map((name) => chip(view, `mean-${name}`, fieldFigure(data, name, "mean").label, name === mean && !summed && unit === undefined, { mean: name, sum: false, unit: undefined })),
      units.map((each, i) => chip(view, `earlier-unit-${i}`, fieldFigure(data, mean, "mean", each).label, each === unit, { sum: false, unit: each })),
      summable && chip(view, "trend-sum", fieldFigure(data, mean, "sum").label, summed, { sum: true, unit: undefined })),
    drawn
      ? trend(view, series.filter((p) => p.alone || words.served(p)), { ...figure, cuts, stepMs: step_seconds * 1000, end })
      : html("p.note.empty", `This router has no record of that for the last ${period}.`),
    figure.caveat && note(figure.caveat),
    period !== "hour" && drawn && note(`Each point is the moment with the fewest routers in ${words.span(step_seconds)}${showsOutages ? ", so that no outage is hidden" : ""}.`),
    emptied(data, period),
    lacking(data),
    earlier(data));
}
