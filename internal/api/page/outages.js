// Who is missing and since when, in words. What the router did not see, it says that it does not know.

import { about, moment, served, span } from "./words.js";

const lasting = (since, until) => `for ${span((Date.parse(until) - Date.parse(since)) / 1000)}`;
const some = (missing) => (served(missing) ? about(missing) : "some");

function howMany({ missing, before, partial }) {
  if (partial) return `${some(missing)} more`;
  const all = missing.low === before.low && missing.high === before.high;
  return all && before.high > 1 ? `all ${about(before)} routers` : `${some(missing)} of ${about(before)}`;
}

// ending gives a duration only if the router saw the loss both begin and end.
function ending(l, at) {
  if (l.still_missing) return `until ${at(l.until)}, when ${some(l.still_missing)} had not come back`;
  if (l.last_seen) return `until some time between ${at(l.last_seen)} and ${at(l.until)}`;
  return l.undated ? `until ${at(l.until)}` : lasting(l.since, l.until);
}

// loss writes times with the function at.
export function loss(l, at) {
  const later = (l.later ?? []).map((fall) => `; ${some(fall.missing)} of them ${l.until ? "only from" : "since"} ${fall.since ? at(fall.since) : "a time unknown"}`).join("");
  if (l.undated) {
    return `${l.group}: ${some(l.missing)} fewer than the ${about(l.before)} at ${at(l.before_at)}${l.until ? `, ${ending(l, at)}` : " (this router does not know since when)"}${later}.`;
  }
  if (!l.until) return `${l.group}: ${howMany(l)} missing since ${at(l.since)}${later}.`;
  return `${l.group}: ${howMany(l)} missing at worst, in an outage from ${at(l.since)}, ${ending(l, at)}${later}.`;
}

export function unplaced({ unplaced: n, late, by, current }) {
  const why = late ? ": it was not there when they went missing. One that has been running longer can tell" : "";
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
