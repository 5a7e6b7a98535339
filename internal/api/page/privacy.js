// The folded account of what leaves this router. Its sentences come from the node, which gives `tidepool privacy` the same.

import { html } from "./dom.js";
import { note, titleOf } from "./parts.js";
import { list } from "./words.js";

export function privacy(data) {
  const { shared, withheld, name, lost, account } = data.privacy;
  const fields = (names) => list(names.map((field) => titleOf(data, field))) || "nothing";
  const pair = (label, text) => html("tr", html("th", { scope: "row" }, label), html("td", text));
  return html("details.card", { id: "privacy" },
    html("summary", "What leaves this router, and who can see it"),
    html("div", lost && html("p.problem", "The privacy settings were damaged, so everything is withheld until it is shared again.")),
    html("table", html("tbody", pair("Shared", fields(Object.keys(shared))), pair("Withheld", fields(withheld)), pair("Name in lists", name ?? "none"))),
    account.map((sentence) => note(sentence)),
    note("To change this, run “tidepool privacy” on the router."));
}
