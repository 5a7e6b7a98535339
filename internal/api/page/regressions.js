// A card for each linear model. Its figures are in the record's own units, so a fraction is not shown in percent.

import { html, own } from "./dom.js";
import { everyone, heading, note, titleOf } from "./parts.js";
import * as words from "./words.js";

function gist({ omitted, r2 }) {
  if (omitted) return "The records do not determine this model: they are too few, or their values too alike.";
  if (!words.served(r2)) return `The fit is ${words.REFUSED}.`;
  return `This model explains ${words.percent(r2)} of the differences between routers.${r2.value < 0.01 ? " That is hardly better than always guessing the mean." : ""}`;
}

export function regressions(data) {
  const pair = (label, n) => html("tr", html("th", { scope: "row" }, label), html("td", words.range(n)));
  const unscaled = (field) => (own(data.questions.fields, field)?.fraction ? `${field} (from 0 to 1)` : field);
  return Object.entries(data.answer.regressions ?? {}).map(([name, fit]) => html("section.card.answered", { id: `model-${name}` },
    heading(`Estimating the ${titleOf(data, fit.target).toLowerCase()}`),
    html("p.lead", gist(fit)),
    !fit.omitted && html("table", html("tbody",
      pair(`${unscaled(fit.target)} starts from`, fit.intercept),
      Object.entries(fit.coefficients).map(([feature, n]) => pair(`plus ${unscaled(feature)} times`, n)))),
    note(`Fitted to ${everyone(data)} that have these values: ${words.count(fit.count)}.`)));
}
