// Numbers and states in plain words. Ranges are rounded outward, so that what is shown still holds the truth.

export const REFUSED = "too uncertain";

export const served = (n) => n !== undefined && n.low !== undefined;

export function format(x, digits = 4, roundingMode = "halfExpand") {
  const size = Math.abs(x);
  if (size !== 0 && (size < 1e-6 || size >= 1e12)) {
    return x.toLocaleString("en", { notation: "scientific", maximumSignificantDigits: digits, roundingMode });
  }
  const precision = size >= 10 ** (digits - 1) ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: digits };
  return x.toLocaleString("en", { ...precision, roundingMode });
}

export const short = (x) => (Math.abs(x) >= 1e4 && Math.abs(x) < 1e12 ? x.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 4 }) : format(x));

export const withUnit = (text, unit) => (unit && text !== REFUSED ? text.replace(/( or more| or less)?$/, (end) => `${unit === "%" ? "" : " "}${unit}${end}`) : text);

export const value = (n) => (served(n) ? format(n.value) : REFUSED);

// roughly is for a figure that is known to a few percent.
export const roughly = (n) => (served(n) ? `${n.low === n.high ? "" : "≈"}${format(n.value, 3)}` : REFUSED);

export const percent = (n) => (served(n) ? `${n.value >= 0.01 ? (n.value * 100).toFixed(1) : format(n.value * 100, 2)}%` : REFUSED);

export const routers = (n) => `${format(n)} ${n === 1 ? "router" : "routers"}`;

// OPEN is where the API ends a span of bins if its field has no limit there.
const OPEN = 1e100;

export function range(n, digits = 4) {
  if (!served(n)) return REFUSED;
  const [low, high] = [format(n.low, digits, "floor"), format(n.high, digits, "ceil")];
  if (n.low <= -OPEN) return n.high >= OPEN ? REFUSED : `${high} or less`;
  if (n.high >= OPEN) return `${low} or more`;
  return low === high ? low : `${low}${n.low < 0 || low.length + high.length > 18 ? " to " : "–"}${high}`;
}

// edge shows the edge of a bin with all its digits.
const edge = (x) => format(x, 15);

// binRange is range for a span of bins, of which the outer two are open.
export function binRange(span, edges = []) {
  if (span.low >= edges.at(-1)) return `${edge(span.low)} or more`;
  return span.high <= edges[0] && span.low < 0 ? `under ${edge(span.high)}` : range(span);
}

// count shows a number of routers as the range that holds it, which is one number when it is exact.
export const count = (n) => (served(n) ? range({ low: Math.max(0, Math.floor(n.low)), high: Math.ceil(n.high) }, 12) : REFUSED);

// about shows a number of routers in little room. "≈" marks one that is not exact.
export function about(n, notation = "standard") {
  if (!served(n)) return REFUSED;
  const middle = Math.round(n.value ?? (n.low + n.high) / 2);
  return n.low === n.high ? format(middle) : `≈${middle.toLocaleString("en", { maximumSignificantDigits: 3, notation })}`;
}

export const tight = (n) => about(n, n.high >= 1e4 ? "compact" : "standard");

export const countBound = (n) => (n.low === n.high ? "exact" : `between ${format(Math.floor(n.low))} and ${format(Math.ceil(n.high))}`);

// brief keeps a refused number from widening its column.
export const brief = (n, show) => (served(n) ? show(n) : "unsure");

export function chance({ value, low, high }) {
  if (high - low > 0.02) return `${Math.floor(low * 100)}–${Math.ceil(high * 100)}%`;
  return value > 0 && value < 0.005 ? "under 1%" : `${Math.round(value * 100)}%`;
}

export function percentile(p) {
  const suffix = { one: "st", two: "nd", few: "rd", other: "th" }[new Intl.PluralRules("en", { type: "ordinal" }).select(Number(p))];
  return p === "50" ? "Median" : `${p}${suffix} percentile`;
}

// beyond says what a percentile means, from its nearer end.
export const beyond = (p, { lower = "lower", higher = "higher" } = {}) => `up to ${format(Math.min(p, 100 - p))}% are ${p > 50 ? higher : lower}`;

export function correlation(r, other, everyone) {
  if (!served(r)) return `Its link with ${other} is ${REFUSED}.`;
  const size = Math.abs(r.value);
  const strength = size < 0.3 ? "a little " : size < 0.7 ? "" : "strongly ";
  const gist = size < 0.1 ? `it has next to no link with ${other}` : `a higher value goes ${strength}with ${r.value > 0 ? "higher" : "lower"} ${other}`;
  return `Over ${everyone}, ${gist} (correlation ${range(r, 2)}).`;
}

export const list = (items) => new Intl.ListFormat("en-GB").format(items);

// bound says how far the truth can be from value(n).
export function bound(n) {
  if (!served(n)) return "the routers show no guess";
  if (format(n.low) === format(n.high)) return n.low === n.high && Number.isInteger(n.low) ? "exact" : "exact to the digits shown";
  return `between ${format(n.low, 5, "floor")} and ${format(n.high, 5, "ceil")}`;
}

export function binName(edges, bin, unit) {
  if (bin === 0) return `Under ${withUnit(edge(edges[0]), unit)}`;
  if (bin === edges.length) return `${withUnit(edge(edges[bin - 1]), unit)} or more`;
  return `${edge(edges[bin - 1])} to under ${withUnit(edge(edges[bin]), unit)}`;
}

// wait rounds up, so that the time it gives is not missed.
export function wait(seconds) {
  if (seconds <= 5) return "a few seconds";
  if (seconds <= 50) return `about ${5 * Math.ceil(seconds / 5)} seconds`;
  return seconds <= 65 ? "about a minute" : `about ${Math.ceil(seconds / 60)} minutes`;
}

export function span(seconds) {
  if (seconds < 90) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

const timeOfDay = (time, second) => new Date(time).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second, hourCycle: "h23" });
export const clock = (time) => timeOfDay(time, "2-digit");
export const minute = (time) => timeOfDay(time);
export const day = (time) => new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short" });

// moment gives the day too, unless it is that of now.
export const moment = (time, now, seconds) => `${(seconds ? clock : minute)(time)}${day(time) === day(now) ? "" : ` on ${day(time)}`}`;

export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

// title turns a field's name into a heading. A suffix that only repeats a declared unit is dropped.
export function title(name, unit) {
  const words = name.split("_");
  const plain = unit?.toLowerCase() ?? "";
  const spellings = [plain.split("/")[0], plain.replace(/[^a-z]/g, ""), plain.replace(/b(it)?\/s$/, "bps")];
  if (unit && words.length > 1 && spellings.includes(words.at(-1).toLowerCase())) words.pop();
  return sentence(words.join(" "));
}
