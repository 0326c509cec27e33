// Elements and figures. Text only ever enters the page as text, since hubs choose some of it.

/** `h("p.faint", "words", child)`. Children may be nested lists, and null or false for none. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const count = (number) => number?.toLocaleString("en", { maximumFractionDigits: 0 }) ?? "–";
export const brief = (number) =>
  number?.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }) ?? "–";

export const facts = (named) =>
  h(
    "dl",
    Object.entries(named).map(([name, value]) => h("div", h("dt", name), h("dd", value))),
  );

export function table(selector, heads, rows) {
  const row = (tag, cells) =>
    h(
      "tr",
      cells.map((cell) => h(tag, cell)),
    );
  return h(
    selector,
    h("thead", row("th", heads)),
    h(
      "tbody",
      rows.map((cells) => row("td", cells)),
    ),
  );
}

/** Amounts have 64 bits, which is more than a number keeps. */
export async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(20_000) });
  const exact = (_, value, context) =>
    typeof value === "number" && !Number.isSafeInteger(value) && /^\d+$/.test(context?.source)
      ? BigInt(context.source)
      : value;
  const body = JSON.parse(await response.text(), exact);
  if (!response.ok) throw new Error(body.error);
  return body;
}
