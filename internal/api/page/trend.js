// A figure over time.

import { pointable, share } from "./charts.js";
import { html, svg } from "./dom.js";
import { clock, day, minute, moment, short } from "./words.js";

const [MINUTE, HOUR, DAY] = [60e3, 3600e3, 86400e3];
const TICK_STEPS = [1e3, 2e3, 5e3, 15e3, 30e3, ...[1, 2, 5, 10, 15, 30].map((n) => n * MINUTE), ...[1, 2, 3, 6, 12].map((n) => n * HOUR), ...[1, 2, 4, 8].map((n) => n * DAY)];
const MAX_TICKS = 4;
const THINNEST = 0.6; // in hundredths of the width, so that a minute shows in a month
const SHADES = { cut: "part of the mesh only", alone: "this router was cut off", gap: "no figures" };

// ticksOf picks round moments of the reader's local time. Labels with seconds are longer, so there are fewer.
function ticksOf(start, end) {
  const step = TICK_STEPS.find((ms) => (end - start) / ms <= (ms < MINUTE ? MAX_TICKS - 1 : MAX_TICKS)) ?? TICK_STEPS.at(-1);
  const name = step < MINUTE ? clock : step < DAY ? minute : day;
  const zone = (time) => new Date(time).getTimezoneOffset() * MINUTE;
  const ticks = [];
  for (let local = Math.ceil((start - zone(start)) / step) * step; local + zone(local) <= end; local += step) {
    ticks.push({ time: local + zone(local), label: name(local + zone(local)) });
  }
  return ticks;
}

// gapsOf finds the whole steps without an answer. A point may lie anywhere within its step.
function gapsOf(points, stepMs, end) {
  const stepStart = (time) => Math.floor(time / stepMs) * stepMs;
  return points
    .map((p, i) => ({ kind: "gap", from: stepStart(p.time) + stepMs, to: stepStart(points[i + 1]?.time ?? end), last: i === points.length - 1 }))
    .filter(({ from, to }) => to > from)
    .map((gap) => (gap.last ? { ...gap, to: end } : gap));
}

// cutsOf gives the times of partial answers. A point from before those were kept marks only itself, up to the next like it.
function cutsOf(cuts, points, stepMs, end) {
  const kindOf = ({ alone }) => (alone ? "alone" : "cut");
  const known = cuts.map((c) => ({ kind: kindOf(c), from: Date.parse(c.since), to: c.until ? Date.parse(c.until) : end }));
  const bare = (p) => p?.partition && !known.some(({ from, to }) => from <= p.time && p.time <= to);
  const reach = (p, next) => (bare(next) && next.time - p.time < 2 * stepMs ? next : p).time;
  return [...points.flatMap((p, i) => (bare(p) ? { kind: kindOf(p), from: p.time, to: reach(p, points[i + 1]) } : [])), ...known];
}

// runsOf splits the line wherever this router knew nothing of the others. It turns where a cut
// began or ended, since a slope from the point before would show the fall hours early.
function runsOf(points, shades) {
  const runs = [];
  for (const [i, p] of points.entries()) {
    const last = points[i - 1];
    const between = last ? shades.filter(({ from, to }) => from <= p.time && to >= last.time) : [];
    if (!last || between.some(({ kind, from, to }) => kind !== "cut" && from > last.time && to <= p.time)) {
      runs.push([p]);
      continue;
    }
    const left = last.partition && !p.partition && between.find(({ from }) => from <= last.time);
    const entered = p.partition && between.findLast(({ from }) => from > last.time);
    const turn = entered ? entered.from : left && Math.min(left.to, p.time);
    runs.at(-1).push(...(turn ? [{ ...last, time: turn }, { ...p, time: turn }] : []), p);
  }
  return runs;
}

// axisOf picks round limits with some room, so that a steady figure looks steady.
function axisOf(points, whole) {
  const low = Math.min(...points.map((p) => p.low));
  const high = Math.max(...points.map((p) => p.high));
  const room = Math.max((high - low) * 0.1, Math.abs(high) * 0.05) || 1;
  const step = Math.max(10 ** Math.floor(Math.log10((high - low + 2 * room) / 2)), whole ? 1 : 0);
  const bottom = Math.floor((low - room) / step) * step;
  const floor = low >= 0 ? Math.max(0, bottom) : bottom;
  return [floor, floor + Math.ceil((high + room - floor) / (2 * step)) * 2 * step]; // an even number of steps, for a round middle
}

// trend draws points of {time, value, low, high, partition} up to the time end. A point that is alone has no figure.
export function trend(view, all, { cuts, stepMs, end, whole, label, describe }) {
  const points = all.filter((p) => !p.alone);
  const start = Math.min(all[0].time, end - stepMs);
  const [bottom, top] = axisOf(points, whole);
  const x = (time) => ((time - start) / (end - start)) * 100;
  const y = (v) => ((top - v) / (top - bottom)) * 100;
  const line = (run, key) => run.map((p) => `${x(p.time)},${y(p[key])}`);
  const shade = ({ kind, from, to }) => {
    const left = Math.max(0, x(from));
    return svg(`rect.${kind}`, { x: left, width: Math.max(THINNEST, Math.min(100, x(to)) - left), y: 0, height: 100 });
  };
  const partial = cutsOf(cuts, all, stepMs, end).filter(({ to }) => to >= start);
  const explained = (gap) => partial.some(({ kind, from, to }) => kind === "alone" && from <= gap.from && gap.to <= to);
  const shades = [...partial, ...gapsOf(all, stepMs, end).filter((gap) => !explained(gap))];
  const runs = runsOf(points, shades);
  const ticks = ticksOf(start, end);
  const times = points.map((p) => p.time);
  const nearest = (at) => times.reduce((a, b) => (Math.abs(x(b) - 100 * at) < Math.abs(x(a) - 100 * at) ? b : a));
  const { pointed, properties } = pointable(view, "trend", times, nearest);
  const told = points.at(pointed);
  const drawing = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label }, properties,
    svg("g", shades.map(shade)),
    svg("path.grid", { d: `M0,0H100M0,50H100M0,100H100${ticks.map(({ time }) => `M${x(time)},0V104`).join("")}` }),
    svg("g", runs.map((run) => [
      svg("polygon.area", { points: [`${x(run[0].time)},100`, ...line(run, "value"), `${x(run.at(-1).time)},100`].join(" ") }),
      svg("polygon.band", { points: [...line(run, "high"), ...line(run, "low").reverse()].join(" ") }),
      svg("path.line", { d: `M${line(run, "value").join("L")}h0` }),
    ])),
    svg("path.dot", { d: `M${line([told], "value")}h0` }));
  return [
    html("p.readout", `${label} at ${end - start < 10 * MINUTE ? clock(told.time) : moment(told.time, end)}: ${describe(told)}`),
    html("div.trend",
      html("div.y", [top, (top + bottom) / 2, bottom].map((v) => html("span", short(v)))),
      drawing,
      html("div.x", ticks.map((tick) => html("span.tick", { style: { "--at": share(x(tick.time) / 100) } }, tick.label)))),
    html("p.legend", Object.entries(SHADES).map(([kind, name]) => shades.some((s) => s.kind === kind) && html(`span.${kind}`, name))),
  ];
}
