"""A stand-in for an S3 bucket that keeps only the promises that every kind of bucket makes."""

import hashlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from addresses import parse
from web import in_background


class Bucket(ThreadingHTTPServer):
    """It lists in no order, a few keys at a time and with an empty page first. It cannot delete many keys at once."""

    request_queue_size = 128
    is_readable = True

    def __init__(self, address):
        super().__init__(parse(address), Handler)
        self.objects = {}
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
        }
        in_background(self.serve_forever)


def rank(key):
    return hashlib.sha256(key.encode()).hexdigest()


class Handler(BaseHTTPRequestHandler):
    @property
    def key(self):
        return urlsplit(self.path).path.split("/", 2)[-1]

    def do_PUT(self):
        size = int(self.headers["content-length"])
        if len(body := self.rfile.read(size)) == size:
            self.server.objects[self.key] = body
            self.reply(200)

    def do_DELETE(self):
        self.server.objects.pop(self.key, None)
        self.reply(204)

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        if "list-type" in query:
            self.list(query.get("prefix", ""), query.get("start-after", ""), query.get("continuation-token"))
        elif not self.server.is_readable:
            self.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        elif found := self.server.objects.get(self.key):
            self.reply(200, found)
        else:
            self.reply(404)

    def list(self, prefix, after, token):
        if "--x-s3" in self.path and not prefix.endswith("/"):
            return self.reply(400, b"<Error><Code>InvalidRequest</Code></Error>")
        keys = [it for it in list(self.server.objects) if it.startswith(prefix) and it > after]
        page = sorted((it for it in keys if rank(it) > token), key=rank)[:3] if token else []
        row = "<Contents><Key>{}</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        text = "".join(map(row.format, page))
        if len(page) == 3 or not token:
            text += f"<NextContinuationToken>{rank(page[-1]) if page else 0}</NextContinuationToken>"
        self.reply(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())

    def reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("content-length", str(len(body)))
        self.send_header("etag", '"0"')
        self.send_header("last-modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
