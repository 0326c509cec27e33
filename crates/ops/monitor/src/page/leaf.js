// Looks up one public leaf. The server has checked the proof against the ledger's root.

import { count, facts, get, h, table } from "./show.js";

function show({ kind, number, hub }, { posted, top, leaf, proof }) {
  const { epoch } = posted.root;
  const verdict = `Proven ${leaf ? "present" : "absent"}: ${kind} ${number} at hub ${hub}.`;
  const { deposited, spent, released, pairs } = leaf ?? {};
  const figures = leaf && (pairs ? { earned: pairs.sum } : { deposited, spent, released });
  const node = (name, { hash, sum }) => [name, h("span.mono", hash), count(sum)];
  const siblings = proof.steps.map(({ bit, sibling }) => node(`sibling at bit ${bit}`, sibling));
  return [
    h("p", h("b.good", verdict), ` The root of epoch ${epoch} is in block ${count(posted.posted)}.`),
    figures && facts(Object.fromEntries(Object.entries(figures).map(([name, value]) => [name, count(value)]))),
    table("table", ["From the root down", "Hash", "Sum"], [node(`all ${kind}s`, top), ...siblings]),
  ];
}

export function offerLookup(form, place) {
  let newest;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const asked = (newest = Object.fromEntries(new FormData(form)));
    const href = `api/leaf/${asked.hub}/${asked.kind}/${asked.number}`;
    place.replaceChildren(h("p.faint", "Asking a validator"));
    const shown = await get(href).then(
      (found) => [show(asked, found), Object.assign(h("a.faint", "As JSON"), { href })],
      (error) => h("p.bad", error.message),
    );
    if (asked === newest) place.replaceChildren(h("div", shown));
  });
}
