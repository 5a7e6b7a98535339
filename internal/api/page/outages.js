// Which regions' counts fell and when, in words. Counts show no cause, so none is named.

import { about, moment, served, span } from "./words.js";

const lasting = (since, until) => `for ${span((Date.parse(until) - Date.parse(since)) / 1000)}`;
const some = (missing) => (served(missing) ? about(missing) : "some");

function ending(l, at) {
  if (!l.until) return "";
  if (l.still_missing) return `; still down ${some(l.still_missing)} at ${at(l.until)}`;
  return l.last_seen ? `; back between ${at(l.last_seen)} and ${at(l.until)}` : `; back by ${at(l.until)}`;
}

// loss writes times with the function at. One that an earlier release saved has no count, fell or after.
export function loss(l, at) {
  const between = ({ after = l.before_at, since }) => (since ? `between ${at(after)} and ${at(since)}` : "later");
  const atOnce = !l.later && !(l.fell?.high < l.missing.low);
  const falls = [{ ...l, missing: l.fell }, ...(l.later ?? [])].map((fall) => `${some(fall.missing)} ${between(fall)}`);
  return `${l.group}: down ${some(l.missing)}, from ${about(l.before)}${l.count ? ` to ${about(l.count)}` : ""}${atOnce ? `, ${between(l)}` : ` (${falls.join(", ")})`}${ending(l, at)}.`;
}

export function unplaced({ unplaced: n, late, by, current }) {
  const why = late ? ": it has no figures from before they went missing" : "";
  return n && `This router does not know the ${by.replaceAll("_", " ")} of ${current ? `the other ${about(n)}` : "those missing"}${why}.`;
}

export const empty = ({ empty: groups }) => groups && `It reaches no router in ${groups.join(", ")}.`;

export function cutOff({ alone, fewest, usual_count, since, until, undated, end_unseen }, at) {
  const how = alone ? "was cut off from all others" : `reached only ${about(fewest)} of the usual ${usual_count.toLocaleString("en")}`;
  const end = undated || end_unseen ? `until ${at(until)}${end_unseen ? " or later" : ""}` : lasting(since, until);
  return `This router ${how} from ${at(since)}${undated ? " or earlier" : ""}, ${end}.`;
}

// timesOf gives times to the minute, or to the second in a mesh that answers several times a minute.
export const timesOf = ({ now, status }) => (time) => moment(time, now, status.epoch_seconds < 30);
