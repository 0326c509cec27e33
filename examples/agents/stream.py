"""The official `openai` client, paying as it streams. docs/agents.md starts what it needs."""

import os

from openai import APIError, OpenAI

from meterline import Wallet, paying_client

# The first limit is over all runs, and is counted in payer.key.budget. The second starts again with the program.
limits = {"budget": 100_000, "per_run": int(os.getenv("PER_RUN", "10000"))}
wallet = Wallet.from_key_file(".meterline/payer.key", account="0/0", **limits)
provider = os.getenv("PROVIDER", "http://127.0.0.1:8402")
client = OpenAI(base_url=f"{provider}/v1", api_key="unused", http_client=paying_client(wallet))

messages = [{"role": "user", "content": "Count for me."}]
try:
    for chunk in client.chat.completions.create(model="counter", messages=messages, max_tokens=250, stream=True):
        print(chunk.choices[0].delta.content or "", end="", flush=True)
except APIError as error:
    raise SystemExit(f"\nStopped: {error.message} ({error.code})") from None
print(f"\nSpent at most {wallet.spent_in_run} of {wallet.per_run}.")
