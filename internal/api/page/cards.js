// The cards about the mesh. The page stays short for a mesh of any size; the table at its end holds every field.

import { bar, histogram, largestOf } from "./charts.js";
import { html, own } from "./dom.js";
import { big, chip, everyone, fieldsWith, groupOf, heading, note, titleOf, unitOf } from "./parts.js";
import * as words from "./words.js";

const MAX_TILES = 8;
const MAX_HISTOGRAMS = 6;
const MAX_ROWS = 16;

// captionOf names a field in little room.
const captionOf = (data, name) => (unitOf(data, name) === "%" ? `${name} in %` : unitOf(data, name) ?? name);

export function tiles(data) {
  const tile = (label, text, unit, detail) => html("div.card.tile.answered", html("h3", label), / or (more|less)$/.test(text) ? big(words.withUnit(text, unit), "") : big(text, unit), note(detail));
  const { count, scope } = data.answer;
  const all = [tile(scope.kind === "whole" ? "Routers" : "Routers in reach", words.about(count), "", words.countBound(count))];
  for (const [name, field] of fieldsWith(data, "mean").sort(([, a], [, b]) => !a.median - !b.median)) {
    const [label, unit] = [titleOf(data, name), unitOf(data, name)];
    if (field.histogram) all.push(tile(`${label}, median`, words.binRange(field.median, field.histogram.edges), unit, words.served(field.median) ? "the middle router is in this range" : words.bound()));
    else if (field.median) all.push(tile(`${label}, median`, words.value(field.median), unit, words.bound(field.median)));
    all.push(tile(`${label}, mean`, words.value(field.mean), unit, words.bound(field.mean)));
    if (field.plausible_mean && field.implausible.high !== 0) {
      all.push(tile(`${label}, plausible mean`, words.value(field.plausible_mean), unit, `${words.bound(field.plausible_mean)}, with implausible values left out`));
    }
  }
  return html("section.tiles", { id: "tiles", "aria-label": "Figures" }, all.slice(0, MAX_TILES));
}

// partsOf lists a field's figures for the whole mesh, and then for each group that it is broken down by.
const partsOf = ({ by: breakdowns = {}, ...whole }) => [
  whole,
  ...Object.entries(breakdowns).flatMap(([by, groups]) => Object.entries(groups).map(([group, figures]) => ({ ...figures, by, group }))),
];

// A model keeps the counts of every class, however small, so the page must hold them to min_group itself.
const mayBeTooFew = (data, counts) => counts.reduce((sum, n) => sum + (n.low ?? 0), 0) < data.privacy.min_group;

// binsOf lists the histograms of one field: those declared, else the counts that a model keeps for each class.
function binsOf(data, name, field) {
  const found = partsOf(field).filter((part) => part.histogram).map((part) => ({ ...part, ...part.histogram }));
  for (const [model, { class: by, bins }] of Object.entries(data.questions.models)) {
    const edges = own(bins, name);
    const byClass = edges && own(own(data.answer.models, model)?.feature_counts, name);
    for (const [group, counts] of Object.entries(byClass ?? {})) {
      const fitsEdges = counts.length === edges.length + 1; // unless a revision has just changed them
      if (fitsEdges && !mayBeTooFew(data, counts)) found.push({ by, group, edges, counts });
    }
  }
  return found;
}

// choose finds which of a field's breakdowns to show, and offers the whole mesh and this router's group beside it.
function choose(data, view, id, all) {
  const isMine = (part) => part.by === undefined || groupOf(data, part.by) === part.group;
  const picked = all.find((part) => part.by === view.group?.by && part.group === view.group?.group);
  const shown = picked ?? all.find(isMine) ?? all[0];
  const offered = [...new Set([all.find((part) => !part.by), all.find((part) => part.by && isMine(part)), shown])].filter(Boolean);
  const chips = offered.map((part, i) =>
    chip(view, `${id}-${i}`, part.group ?? words.sentence(everyone(data)), part === shown, { group: part.by && { by: part.by, group: part.group } }));
  return { shown, mine: isMine(shown), chips: html("div.chips", chips) };
}

function histogramCard(data, view, name, all) {
  const { shown, chips, mine: amongThem } = choose(data, view, `bins-${name}`, all);
  const counted = amongThem && !data.lapses.some((l) => l.field === name);
  const mine = counted ? own(data.record, name) : undefined;
  const unit = unitOf(data, name);
  const percentile = ([p, span]) => html("div", html("dt", words.percentile(p)),
    html("dd", words.withUnit(words.binRange(span, shown.edges), unit)), p !== "50" && html("dd.note", words.beyond(p, own(data.questions.fields, name))));
  return html("section.card.answered", { id: `bins-${name}` },
    heading(titleOf(data, name), chips),
    histogram(view, name, shown, mine, unit),
    html("p.legend", html("span.plain", `routers by ${captionOf(data, name)}`), mine !== undefined && html("span.mine", "where this router is")),
    shown.percentiles && html("dl.percentiles", Object.entries(shown.percentiles).sort(([a], [b]) => a - b).map(percentile)),
    Object.entries(own(data.answer.fields, name).correlations ?? {}).map(([other, r]) => note(words.correlation(r, titleOf(data, other).toLowerCase(), everyone(data)))));
}

// percentilesCard shows the figures that need no bins.
function percentilesCard(data, view, name, field) {
  const { shown, chips } = choose(data, view, `percentiles-${name}`, partsOf(field).filter((part) => part.mean));
  const figure = (label, n, meaning) => html("div", html("dt", label), html("dd", words.withUnit(words.roughly(n), unitOf(data, name))), meaning && html("dd.note", meaning));
  const percentiles = Object.entries(field.histogram ? {} : shown.percentiles ?? {}).sort(([a], [b]) => a - b);
  return html("section.card.answered", { id: `percentiles-${name}` },
    heading(titleOf(data, name), chips),
    html("dl.percentiles",
      percentiles.map(([p, n]) => figure(words.percentile(p), n, p !== "50" && words.beyond(p, own(data.questions.fields, name)))),
      shown.trimmed_mean && figure("Trimmed mean", shown.trimmed_mean, "without the extremes")),
    note(shown.omitted === "limit" ? "The mesh has no room for this group's figures." : "Each is within 5% of the truth."));
}

export const percentiles = (data, view) => fieldsWith(data, "mean")
  .filter(([, field]) => field.trimmed_mean || (field.median && !field.histogram))
  .slice(0, MAX_HISTOGRAMS)
  .map(([name, field]) => percentilesCard(data, view, name, field));

export function histograms(data, view) {
  return fieldsWith(data, "mean")
    .sort(([, a], [, b]) => !a.histogram - !b.histogram)
    .map(([name, field]) => [name, binsOf(data, name, field)])
    .filter(([, all]) => all.length > 0)
    .slice(0, MAX_HISTOGRAMS)
    .map(([name, all]) => histogramCard(data, view, name, all));
}

// orderOf puts the largest groups first, and then leaves each where the reader first saw it.
function orderOf(view, by, counts, lossOf) {
  const size = (group) => lossOf(group)?.before.value ?? counts[group].value ?? 0;
  const bySize = Object.keys(counts).sort((a, b) => size(b) - size(a));
  view.order.set(by, [...new Set([...(view.order.get(by) ?? []), ...bySize])]);
  return view.order.get(by).filter((group) => Object.hasOwn(counts, group));
}

function categoryCard(data, view, by, whole) {
  const { shown: field, chips, mine: amongThem } = choose(data, view, `groups-${by}`, partsOf(whole).filter((part) => part.counts));
  const [measureName, measure] = fieldsWith(data, "by").find(([, f]) => !field.by && f.mean && own(f.by, by)) ?? [];
  const mine = amongThem ? groupOf(data, by) : undefined;
  const lossOf = (group) => (data.losses.by === by && !field.by ? data.losses.current?.find((loss) => loss.group === group) : undefined);
  const groups = orderOf(view, by, field.counts, lossOf);
  const shown = view.allRows ? groups : groups.filter((group, i) => i < MAX_ROWS || group === mine || lossOf(group));
  const largest = largestOf(Object.values(field.counts));
  const row = (group) => {
    const n = field.counts[group];
    const figures = measure && own(measure.by[by], group);
    const picked = view.group?.by === by && view.group.group === group;
    const marks = [
      lossOf(group) && `${words.served(lossOf(group).missing) ? words.tight(lossOf(group).missing) : "some"} fewer`,
      figures?.implausible?.high > 0 && `${words.tight(figures.implausible)} implausible`,
    ];
    return html(group === mine ? "button.row.mine" : "button.row",
      { id: `row-${by}-${group}`, "aria-pressed": picked, title: `Routers: ${words.count(n)}`, on: { click: () => view.choose({ group: picked ? undefined : { by, group } }) } },
      html("span.name", group, marks.filter(Boolean).map((mark) => html("small.odd", mark))),
      bar(n, largest, "width"),
      html("span.figure", words.brief(n, words.tight)),
      html("span.figure.soft", words.brief(own(field.fractions, group), words.percent)),
      measure && html("span.figure", figures?.mean ? words.brief(figures.mean, words.value) : figures?.omitted === "min_group" ? "too few" : "–"));
  };
  return html("section.card.answered", { id: `groups-${by}` },
    heading(`Routers by ${by.replaceAll("_", " ")}`, whole.by && chips),
    html(measure ? "div.rows.measured" : "div.rows",
      html("div.row.head", html("span.name"), html("span.bar"), html("span.figure", "routers"), html("span.figure", "share"),
        measure && html("span.figure", `mean ${captionOf(data, measureName)}`)),
      shown.map(row)),
    shown.length < groups.length && chip(view, `more-${by}`, `Show all ${groups.length}`, false, { allRows: true }));
}

export const categories = (data, view) => fieldsWith(data, "counts").map(([by, field]) => categoryCard(data, view, by, field));
