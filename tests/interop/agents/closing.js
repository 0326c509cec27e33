// Makes one call, closes its wallet, and prints what it was told. Its arguments are a key, an account, a URL and a body.

import { payingFetch, Wallet } from "meterline";

const [key, account, url, body] = process.argv.slice(2);
const wallet = Wallet.fromKeyFile(key, { account, perRun: 1_000_000 });
await (
  await payingFetch(wallet)(url, { method: "POST", body, headers: { "content-type": "application/json" } })
).text();
const balance = () =>
  wallet.balance(url).catch((it) => (it.code === "meterline_busy" ? balance() : Promise.reject(it)));
const { available, credit } = await balance();
const refunds = (await wallet.close()).map((it) => [Number(it.pending), it.error?.code]);
console.log(JSON.stringify([Number(available), Number(credit), refunds]));
