// What is going on, in a member's words.

import { html } from "./dom.js";
import * as outages from "./outages.js";
import { alone, countsNoOther, stepOf } from "./parts.js";
import * as words from "./words.js";

const MAX_LOSSES = 5;

const has = (status, kind) => status.problems?.some((p) => p.kind === kind);
const starting = ({ status }) => status.first_answer_in_seconds > 0 || (!status.joined && !has(status, "no_peers"));

const joining = (data) => data.answer.scope.kind === "whole" && countsNoOther(data);

// stateOf gives the header's label, and which figures must be blank: those of the "answer", or "all".
export function stateOf(data, replying, expired) {
  if (!replying) return { kind: "bad", label: "No reply", blank: "all" };
  if (!data || expired) return { kind: "wait", label: "Checking", blank: "all" };
  if (alone(data)) return { kind: "cut", label: "Alone", blank: data.refusal && "answer" };
  if (data.refusal) return { kind: "wait", label: starting(data) ? "Just started" : data.status.joined ? "No figures" : "Not joined", blank: "answer" };
  if (joining(data)) return { kind: "wait", label: "Still joining" };
  return data.answer.scope.kind === "whole" ? { kind: "ok", label: "Whole mesh" } : { kind: "cut", label: "Part of the mesh" };
}

const notice = (id, kind, heading, ...lines) =>
  html(`section.notice.${kind}`, { id }, html("h2", heading), lines.flat().filter(Boolean).map((line) => html("p", line)));

function waiting(data) {
  const { status } = data;
  if (starting(data)) {
    const heading = status.first_answer_in_seconds > 0 ? `Just started: first figures within ${words.wait(status.first_answer_in_seconds)}` : "Just started: looking for other routers";
    return notice("waiting", "wait", heading, "This router is not counted yet. The page updates itself.");
  }
  if (!status.joined) {
    return notice("waiting", "wait", "Not joined yet",
      "This router has not reached any other router in the mesh, so it has no figures and is not counted. It keeps trying.",
      "If this lasts, check its connection or tell the mesh's operator.");
  }
  return notice("waiting", "wait", "No figures right now",
    "The routers could not work out figures that they are sure of, and show none rather than a guess. That can happen when many come or go at once.",
    `They try again every ${words.span(stepOf(status))}.`);
}

function missing(data) {
  const { answer: { scope, count }, losses } = data;
  const [current, at] = [losses.current ?? [], outages.timesOf(data)];
  const lines = current.slice(0, MAX_LOSSES).map((loss) => outages.loss(loss, at));
  if (current.length > MAX_LOSSES) lines.push(`And ${current.length - MAX_LOSSES} more, marked in the list below.`);
  if (losses.catching_up) lines.push("This router has missed some figures and is still asking the others, so those times may change.");
  if (scope.kind === "whole") return lines.length > 0 && notice("missing", "cut", "Some counts have fallen", lines);
  const spansLabel = (loss) => Date.parse(loss.after ?? loss.since) <= Date.parse(scope.since) && Date.parse(scope.since) <= Date.parse(loss.since);
  const oneFall = !losses.unplaced && current.every((loss) => !loss.later && (loss.undated ? loss.since === scope.since : spansLabel(loss)));
  const heading = scope.usual_count > count.low
    ? `${words.count({ low: scope.usual_count - count.high, high: scope.usual_count - count.low })} of the usual ${words.routers(scope.usual_count)} missing${oneFall ? "" : "; short"} since ${at(scope.since)}`
    : "This router sees only part of the mesh";
  const cause = 2 * count.high < scope.usual_count ? "This router is on the smaller side, so the fault may well be near it." : "They may be down, gone or cut off from this router.";
  return notice("missing", "cut", heading, lines, outages.unplaced(losses), outages.empty(losses),
    `${cause} The figures below are right for the ${words.about(count)} that it can reach.`);
}

function isolated(data) {
  if (has(data.status, "no_contacts")) {
    return notice("alone", "cut", "This router has no way to reach any other",
      "It has nobody to compare with. Unless it is the first router of a new mesh, ask the operator for another router's address.");
  }
  const cut = data.losses.cut_off?.find((c) => c.alone && !c.until);
  return notice("alone", "cut", "This router reaches no other",
    `${cut ? `It has been cut off since ${outages.timesOf(data)(cut.since)}${cut.undated ? " or earlier" : ""}. ` : ""}It cannot tell how the others are, and has nobody to compare with.`,
    "Check its cables, its internet connection and any tunnel or firewall. If those work, tell the operator. It rejoins by itself.");
}

function uncounted({ status, answer }) {
  if (answer.covers_this_router === false) {
    return notice("uncounted", "wait", "This router is not counted",
      "It was cut off for a while. The figures below are those of the other routers, and will include it again shortly.");
  }
  return status.uptime_seconds < 2 * status.epoch_seconds
    ? notice("uncounted", "wait", "This router is not counted yet",
      `The figures below will include it once it has been up and connected for ${words.span(status.epoch_seconds)} or a little more.`)
    : notice("uncounted", "wait", "This router may not be counted",
      "The figures below are right, but it has no proof that they include it. That happens just after a cut, and on a slow or lossy line.");
}

export function notices(data, replying, expired) {
  if (!replying) {
    return [notice("gone", "bad", "This router is not answering", "It may be restarting, or this device may have left its network. The page keeps trying.")];
  }
  if (!data || expired) return [];
  if (alone(data)) return [isolated(data), data.refusal && starting(data) && waiting(data)];
  if (data.refusal) return [waiting(data)];
  if (joining(data)) {
    return [notice("waiting", "wait", "The other routers are not counted yet",
      `A router is counted once it has been up and connected for ${words.span(data.status.epoch_seconds)} or a little more. The page updates itself.`)];
  }
  return [missing(data), !data.status.counted && uncounted(data)];
}
