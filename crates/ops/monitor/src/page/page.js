// Draws the fleet anew from each picture that the server has taken.

import { offerLookup } from "./leaf.js";
import { legend, plot } from "./plot.js";
import { brief, count, facts, get, h, table } from "./show.js";

const CLASSES = { roots: "Roots", exits: "Exits", ordinary: "Deposits and others", claims: "Claims" };
const byId = (id) => document.getElementById(id);
const sum = (values) =>
  values.some((value) => value != null) ? values.reduce((all, value) => all + (value ?? 0), 0) : null;
const serves = ({ role }) => role === "leader" || role === "follower";
const ago = (now, then) => `${brief(Math.max(0, Math.round((now - then) / 1000)))} s ago`;

function drawPlots({ history, hubs }) {
  const now = history.at(-1);
  const card = (id, title, figure, unit, lines) =>
    byId(id).replaceChildren(
      h("div.row", h("h2", title), legend(lines)),
      h("div.row", h("span.figure", figure), h("span.faint", unit)),
      plot(title, history, lines),
    );
  const rates = hubs.map(({ info }, index) => [`hub ${info.id}`, (sample) => sample.rates[index]]);
  card("rate", "Receipts", count(sum(now.rates)), "a second", Object.fromEntries(rates));
  const waits = { p50: (sample) => sample.p50_ms, p99: (sample) => sample.p99_ms };
  card("wait", "Waits in the hubs", brief(now.p99_ms), "ms at p99, from batch to answer", waits);
  const queued = (sample) => sum(Object.values(sample.queued ?? {}));
  const queues = { all: queued, claims: (sample) => sample.queued?.claims };
  card("queue", "The ledger's queue", count(queued(now)), "waiting for a block", queues);
}

/** How a group is doing: a tone, and a word. */
function health({ replicas, info }) {
  if (info?.frozen != null) return ["bad", "frozen"];
  if (!replicas.some(serves)) return ["bad", "not serving"];
  return replicas.every(serves) ? ["good", "serving"] : ["warn", "degraded"];
}

function groupCard(name, group, ...rest) {
  const [tone, word] = health(group);
  const chip = ({ role, address }, index) =>
    h(
      `li.${role}`,
      h("b", `${index} `),
      role,
      h(
        "small",
        address.split(/(?=:\d+$)/).map((part) => [part, h("wbr")]),
      ),
    );
  const trouble = ({ role, why }, index) => why && h(`p.${role}`, `Replica ${index}: ${why}`);
  const head = h("div.row", h("h2", name), h(`span.badge.${tone}`, word));
  const card = h("section", head, h("ul.replicas", group.replicas.map(chip)), group.replicas.map(trouble), rest);
  return Object.assign(card, { id: name.toLowerCase().replace(" ", "-") });
}

/** One epoch's progress: sealed, its root computed, and that root certified and in a block. */
function way([epoch, { sealed_at_ms, computed, computed_at_ms, posted }], now) {
  const step = (done, words) => h(done ? "span.step.done" : "span.step", words);
  const took = sealed_at_ms && computed_at_ms ? `in ${brief(Math.max(0, computed_at_ms - sealed_at_ms))} ms` : "done";
  return [
    h("b", epoch),
    step(true, sealed_at_ms ? ago(now, sealed_at_ms) : "done"),
    computed || posted ? step(true, took) : step(false, "hashing"),
    step(posted, posted ? `#${posted.posted}` : "waiting"),
  ];
}

function hubCard(hub, now) {
  const { info, status, ways } = hub;
  const ready = status?.validators.filter(({ state }) => state === "ready").length;
  const rows = Object.entries(ways).map((entry) => way(entry, now));
  return groupCard(
    `Hub ${info.id}`,
    hub,
    facts({
      receipts: count(status?.receipts),
      accounts: count(info.accounts),
      pairs: count(status?.pairs),
      pool: count(info.pool),
      validators: status ? `${ready} of ${info.validators.length} ready, ${info.quorum} needed` : "–",
    }),
    table("table.ways", ["Epoch", "Sealed", "Root", "In block"], rows.reverse()),
  );
}

function ledgerCard(ledger, now) {
  const { newest, providers, queued } = ledger.status ?? {};
  const made = newest?.unix_ms ? ago(now, newest.unix_ms) : "–";
  return groupCard(
    "Ledger",
    ledger,
    facts({
      block: count(newest?.height),
      made,
      transactions: count(newest?.transactions),
      providers: count(providers),
    }),
    table(
      "table",
      ["Queue", "Waiting"],
      Object.entries(CLASSES).map(([key, name]) => [name, count(queued?.[key])]),
    ),
  );
}

function say(tone, words) {
  Object.assign(byId("verdict"), { className: `badge ${tone}`, textContent: words });
}

function drawFleet(picture) {
  const { ledger, hubs, history } = picture;
  const now = history.at(-1).at_ms;
  byId("network").textContent = `ledger ${ledger.id}`;
  drawPlots(picture);
  byId("groups").replaceChildren(...hubs.map((hub) => hubCard(hub, now)), ledgerCard(ledger, now));
  const groups = [ledger, ...hubs];
  const replicas = groups.flatMap((group) => group.replicas);
  const tone = ["bad", "warn", "good"].find((tone) => groups.some((group) => health(group)[0] === tone));
  say(tone, `${replicas.filter(serves).length} of ${replicas.length} replicas serve`);
}

offerLookup(document.querySelector("form"), byId("leaf"));
for (;;) {
  const picture = await get("api/fleet").catch(() => say("bad", "This page's server does not answer"));
  document.body.classList.toggle("stale", !picture);
  if (picture) drawFleet(picture);
  await new Promise((resolve) => setTimeout(resolve, 1000));
}
