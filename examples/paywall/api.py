#!/usr/bin/env python3
"""A small API that knows nothing of payment: a search, and an OpenAI-style chat that counts.

Usage: api.py [PORT]. It needs only the standard library.
"""

import json
import sys
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TOKENS_A_SECOND = 100


class Api(BaseHTTPRequestHandler):
    def do_GET(self):
        found = {"asked": self.path, "payer": self.headers["Meterline-Payer"]}
        self.send_json(json.dumps(found) + "\n")

    def do_POST(self):
        if self.path != "/v1/chat/completions":
            return self.send_error(404)
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        # Each word of the prompt counts as a token, and so does each number in the answer.
        self.prompt_tokens = sum(len(str(message["content"]).split()) for message in request["messages"])
        tokens = [f"{number + 1} " for number in range(min(request.get("max_tokens", 250), 1000))]
        if request.get("stream"):
            with suppress(ConnectionError):
                self.stream(tokens)
        else:
            choice = {"index": 0, "message": {"role": "assistant", "content": "".join(tokens)}, "finish_reason": "stop"}
            self.send_json(self.completion("chat.completion", [choice], len(tokens)))

    def stream(self, tokens):
        self.begin({"Content-Type": "text/event-stream"})
        for count, token in enumerate(tokens, start=1):
            finish_reason = "stop" if count == len(tokens) else None
            self.send_chunk([{"index": 0, "delta": {"content": token}, "finish_reason": finish_reason}], count)
            time.sleep(1 / TOKENS_A_SECOND)
        self.send_chunk([], len(tokens))
        self.wfile.write(b"data: [DONE]\n\n")

    def send_json(self, text):
        """Without a length, the gateway could not tell a whole answer from a crash, and would not sell it."""
        self.begin({"Content-Type": "application/json", "Content-Length": str(len(text.encode()))})
        self.wfile.write(text.encode())

    def begin(self, headers):
        self.send_response(200)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()

    def send_chunk(self, choices, tokens):
        self.wfile.write(f"data: {self.completion('chat.completion.chunk', choices, tokens)}\n\n".encode())

    def completion(self, kind, choices, tokens):
        """An answer or one chunk of it, with the usage so far."""
        usage = {"prompt_tokens": self.prompt_tokens, "completion_tokens": tokens}
        usage["total_tokens"] = self.prompt_tokens + tokens
        head = {"id": "chatcmpl-1", "object": kind, "created": int(time.time()), "model": "counter"}
        return json.dumps({**head, "choices": choices, "usage": usage})


if __name__ == "__main__":
    port = int(sys.argv[1]) if len(sys.argv) > 1 else 8000
    ThreadingHTTPServer(("127.0.0.1", port), Api).serve_forever()
