"""Makes the calls in its argument with the stock clients' own HTTP, and prints each one's text and error."""

import json
import sys

from clients import ask

results = []
for call in json.loads(sys.argv[1]):
    results.append(result := {"text": ""})
    try:
        for piece in ask(None, **call):
            result["text"] += piece
    except Exception as error:
        result["error"] = f"{error!r} {getattr(error, 'body', '')}"
print(json.dumps(results))
