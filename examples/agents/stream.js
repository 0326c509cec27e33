// The official `openai` client, paying as it streams. docs/agents.md starts what it needs.

import { payingFetch, Wallet } from "meterline";
import OpenAI from "openai";

const wallet = Wallet.fromKeyFile(".meterline/payer.key", {
  account: "0/0",
  // This limit is over all runs, and is counted in payer.key.budget. The next starts again with the program.
  budget: 100_000,
  perRun: Number(process.env.PER_RUN ?? 10_000),
});
const provider = process.env.PROVIDER ?? "http://127.0.0.1:8402";
const client = new OpenAI({ baseURL: `${provider}/v1`, apiKey: "unused", fetch: payingFetch(wallet) });

const messages = [{ role: "user", content: "Count for me." }];
try {
  const stream = await client.chat.completions.create({ model: "counter", messages, max_tokens: 250, stream: true });
  for await (const chunk of stream) process.stdout.write(chunk.choices[0].delta.content ?? "");
} catch (error) {
  if (!(error instanceof OpenAI.APIError)) throw error;
  console.error(`\nStopped: ${error.message} (${error.code})`);
  process.exit(1);
}
console.log(`\nSpent at most ${wallet.spentInRun} of ${wallet.perRun}.`);
