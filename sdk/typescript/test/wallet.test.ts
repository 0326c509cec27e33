// The test vectors of the protocol, key files and options.

import assert from "node:assert/strict";
import { chmodSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";

import { Signer, Wallet } from "../src/index.js";
import { Site } from "../src/pair.js";

const read = (path: string) => readFileSync(new URL(`../../../../${path}`, import.meta.url), "utf8");
const vectors = JSON.parse(read("docs/vectors.json"));
const ledger = Buffer.from(vectors.ledger, "hex");
const seed: string = vectors.payments.signer.seed;
const signer = new Signer(Buffer.from(seed, "hex"), "2/5");

test("a voucher matches the vectors", () => {
  const expected = vectors.payments.voucher.value;
  assert.deepEqual(signer.sign(ledger, 7, 200n), { ...expected, total: BigInt(expected.total) });
  assert(signer.signed(ledger, 7, 200n, expected.signature));
  assert(!signer.signed(Buffer.alloc(8), 7, 200n, expected.signature));
  assert(!signer.signed(ledger, 8, 200n, expected.signature));
  assert(!signer.signed(ledger, 7, 201n, expected.signature));
  assert(!signer.signed(ledger, 7, 200n, "not hex"));
});

test("an order matches its vector", () => {
  const vector = JSON.parse(read("docs/order-vector.json"));
  const { voucher, order } = vector.payload;
  const key = new Signer(Buffer.from(vector.seed, "hex"), voucher.account);
  const pair = [Buffer.from(vector.ledger, "hex"), Number(voucher.provider), BigInt(voucher.total)] as const;
  assert.deepEqual(key.order(...pair, order.origin, BigInt(order.limit), order), vector.payload);
});

test("a wallet for one ledger signs for no other", () => {
  const wallet = new Wallet(signer, { perRun: 10, network: "mline:0000000000000000" });
  const terms = { network: `mline:${vectors.ledger}`, ledger, provider: 7, pair: "", price: 1n, accepted: {} };
  assert.throws(() => wallet.open(terms, ""), /unsupported_terms/);
});

test("a key file is read as an editor saves it, and a bad one or a bad account is explained", (context) => {
  const folder = mkdtempSync(`${tmpdir()}/meterline-`);
  context.after(() => rmSync(folder, { recursive: true }));
  for (const [digits, mode, account, complaint] of [
    [seed, 0o644, "0/1", /chmod 600/],
    [seed.slice(1), 0o600, "0/1", /64 hex digits/],
    [seed, 0o600, "1", /an account looks like/],
    [seed, 0o600, "65536/1", /an account looks like/],
  ] as const) {
    const path = `${folder}/${mode}`;
    writeFileSync(path, digits);
    chmodSync(path, mode);
    assert.throws(() => Wallet.fromKeyFile(path, { account, perRun: 1 }), complaint);
  }
  writeFileSync(`${folder}/marked`, `\ufeff${seed}\r\n`, { mode: 0o600 });
  assert.deepEqual(Signer.fromFile(`${folder}/marked`, "2/5").sign(ledger, 7, 1n), signer.sign(ledger, 7, 1n));
});

test("a limit that would not hold is refused", () => {
  for (const [options, complaint] of [
    [{ perCall: 0.5 }, /perCall must be a whole number/],
    [{ origins: "https://api.example" }, /origins must be a list/],
    [{ origins: ["api.example"] }, /origins must be a list/],
    [{ origins: ["https://api.example/v1"] }, /origins must be a list/],
    [{ origins: ["https://*.example"] }, /origins must be a list/],
    [{ origins: "any" }, /needs a network/],
    [{ network: "meterline:6c65646765723031" }, /must be "mline:" and/],
    [{ per_call: 5 }, /no option "per_call"/],
  ] as const) {
    assert.throws(() => new Wallet(signer, { perRun: 1, ...options }), complaint);
  }
});

test("unanswered calls take turns, and a full list keeps its oldest", () => {
  const [site, calls] = [new Site(), Array.from({ length: 16_384 }, (_, number) => `${number}`)];
  for (const call of [...calls, "no room"]) site.giveUp(call);
  const listed = Array.from({ length: 257 }, () => site.listUnanswered()).flat();
  assert.deepEqual(listed, [...calls, ...calls.slice(0, 64)]);
});

test("a wallet with no origins pays only on loopback", () => {
  const wallet = (origins?: string) =>
    new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 1, origins, network: `mline:${"0".repeat(16)}` });
  for (const origin of ["http://localhost", "http://127.0.0.2:8402", "https://[::1]:8402"])
    wallet().checkOrigin(origin);
  for (const origin of ["https://api.example", "http://127.0.0.1.example", "http://localhost.example"]) {
    wallet("any").checkOrigin(origin);
    assert.throws(() => wallet().checkOrigin(origin), { code: "origin_not_allowed" });
  }
});
