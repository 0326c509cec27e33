// The official x402 client, paying for five calls at once. docs/agents.md starts what it needs.

import { wrapFetchWithPayment, x402Client } from "@x402/fetch";
import { Wallet } from "meterline";
import { ANY_LEDGER, ClientScheme } from "meterline/x402";

const wallet = Wallet.fromKeyFile(".meterline/payer.key", { account: "0/0", budget: 100_000, perRun: 10_000 });
const scheme = new ClientScheme(wallet);
const paying = wrapFetchWithPayment(scheme.fetch(), new x402Client().register(ANY_LEDGER, scheme));

const provider = process.env.PROVIDER ?? "http://127.0.0.1:8402";
for (const response of await Promise.all([..."abcde"].map((q) => paying(`${provider}/search?q=${q}`)))) {
  console.log(response.status, (await response.text()).trim());
}
console.log(`Spent at most ${wallet.spentInRun} of ${wallet.perRun}.`);
