// Lines over the last two minutes. What was not measured is a gap, never a zero.

import { brief, h } from "./show.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [390, 150, 38, 8, 130];
const SPAN_S = 120;
const COLOURS = 4;

function draw(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** A round number, with a round half, that is at least `most`. */
function ceiling(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 2)));
  return power * [2, 4, 6, 8, 10].find((factor) => factor * power >= most);
}

/** `lines` maps each line's name to a function from a sample to its value. */
export function plot(title, history, lines) {
  const picks = Object.values(lines);
  const top = ceiling(Math.max(0, ...picks.flatMap((pick) => history.map((sample) => pick(sample) ?? 0))));
  const age = (sample) => (history.at(-1).at_ms - sample.at_ms) / 1000;
  const x = (age) => WIDTH - 2 - (age / SPAN_S) * (WIDTH - 2 - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const path = (pick, index) => {
    let [d, joined] = ["", false];
    for (const sample of history.filter((sample) => age(sample) <= SPAN_S)) {
      const value = pick(sample);
      if (value != null) d += `${joined ? "L" : "M"}${x(age(sample)).toFixed(1)} ${y(value).toFixed(1)}h0`;
      joined = value != null;
    }
    return draw("path", { d, class: `line-${index % COLOURS}` });
  };
  const grid = [0, top / 2, top].flatMap((value) => [
    draw("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    draw("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, brief(value)),
  ]);
  const times = [
    [SPAN_S, "start", "2 min ago"],
    [SPAN_S / 2, "middle", "1 min"],
    [0, "end", "now"],
  ];
  const axis = times.map(([age, anchor, words]) =>
    draw("text", { x: x(age), y: HEIGHT - 3, "text-anchor": anchor }, words),
  );
  return draw(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    ...grid,
    ...axis,
    ...picks.map(path),
  );
}

/** Names the lines, as long as each has a colour to itself. */
export function legend(lines) {
  const names = Object.keys(lines);
  return h("div.row.legend", names.length <= COLOURS && names.map((name, index) => h(`span.line-${index}`, name)));
}
