#!/usr/bin/env python3
"""A small API that knows nothing of payment: a search, and an OpenAI-style chat that counts.

Usage: api.py [PORT]. It needs only the standard library.
"""

import json
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TOKENS_A_SECOND = 100


class Api(BaseHTTPRequestHandler):
    def do_GET(self):
        self.begin("application/json")
        found = {"asked": self.path, "payer": self.headers["Meterline-Payer"]}
        self.wfile.write(json.dumps(found).encode() + b"\n")

    def do_POST(self):
        prompt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.begin("text/event-stream")
        try:
            for number in range(prompt.get("max_tokens", 250)):
                self.chunk({"content": f"{number + 1} "}, None)
                time.sleep(1 / TOKENS_A_SECOND)
            self.chunk({}, "stop")
            self.wfile.write(b"data: [DONE]\n\n")
        except ConnectionError:
            pass  # The reader has gone.

    def begin(self, content_type):
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.end_headers()

    def chunk(self, delta, finish_reason):
        chunk = {
            "id": "chatcmpl-1",
            "object": "chat.completion.chunk",
            "created": int(time.time()),
            "model": "counter",
            "choices": [{"index": 0, "delta": delta, "finish_reason": finish_reason}],
        }
        self.wfile.write(f"data: {json.dumps(chunk)}\n\n".encode())


if __name__ == "__main__":
    port = int(sys.argv[1]) if len(sys.argv) > 1 else 8000
    ThreadingHTTPServer(("127.0.0.1", port), Api).serve_forever()
