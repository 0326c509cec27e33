"""A framed TLS connection to a pinned key. Everything that crosses one goes into the record."""

import asyncio
import contextlib
import datetime
import functools
import itertools
import json
import logging
import ssl
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from borsh import u32

LARGEST_REPLY = 1 << 20
CHUNK = 1 << 16
HANDSHAKES = ThreadPoolExecutor(4)
LOST = (OSError, EOFError, TimeoutError)  # the ways a connection fails, leaving outcomes unknown

to_json = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode

logging.getLogger("asyncio").setLevel(logging.ERROR)  # it warns of each write to a node that has just been killed


class Record:
    """One JSON object to a line, in the order of happening, with the time `at` in seconds."""

    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.began = time.monotonic()
        self.connections = itertools.count()

    def now(self):
        return round(time.monotonic() - self.began, 6)

    def write(self, event, **fields):
        line = {"at": self.now(), "event": event, **fields}
        self.file.write(to_json(line) + "\n")


@functools.cache
def tls_context(key):
    """Speaks for `key`, if any. There is no authority to check; `dial` pins the server."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if key:
        name, now = x509.Name.from_rfc4514_string("CN=client"), datetime.datetime.now()
        certificate = x509.CertificateBuilder(name, name, key.secret.public_key(), 1, now, now).sign(key.secret, None)
        with tempfile.NamedTemporaryFile() as pem:
            pem.write(key.secret.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
            pem.write(certificate.public_bytes(Encoding.PEM))
            pem.flush()
            context.load_cert_chain(pem.name)
    return context


class Stream:
    """TLS over a socket, with the handshake's arithmetic on another thread.

    During a failover every link dials again and again, and those handshakes would take all of the event loop's time.
    """

    def __init__(self, reader, writer, context):
        self.reader, self.writer, self.unread = reader, writer, bytearray()
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing)

    async def shake_hands(self):
        while True:
            try:
                return await asyncio.get_running_loop().run_in_executor(HANDSHAKES, self.tls.do_handshake)
            except ssl.SSLWantReadError:
                await self.exchange()

    async def exchange(self):
        self.flush()
        if not (data := await self.reader.read(CHUNK)):
            raise EOFError
        self.incoming.write(data)

    def flush(self):
        if self.outgoing.pending:
            self.writer.write(self.outgoing.read())

    async def read(self, count):
        """Exactly that many bytes."""
        while len(self.unread) < count:
            try:
                if not (data := self.tls.read(CHUNK)):
                    raise EOFError
                self.unread += data
            except ssl.SSLWantReadError:
                await self.exchange()
        data = bytes(self.unread[:count])
        del self.unread[:count]
        return data

    def write(self, data):
        with contextlib.suppress(ssl.SSLError):  # the next read fails too, and that is where failures are noticed
            self.tls.write(data)
        self.flush()

    def close(self):
        self.writer.transport.abort()


@functools.cache
def key_in(certificate):
    return x509.load_der_x509_certificate(certificate).public_key().public_bytes_raw().hex()


async def dial(server, address, key):
    host, port = address.rsplit(":", 1)
    stream = Stream(*await asyncio.open_connection(host, port), tls_context(key))
    try:
        await stream.shake_hands()
        stream.flush()
        if key_in(stream.tls.getpeercert(True)) != server.key:
            raise ValueError(f"{address} does not hold the key of {server.name}")
    except BaseException:
        stream.close()
        raise
    return stream


class Connection:
    def __init__(self, record, wire, stream):
        self.record, self.wire, self.stream = record, wire, stream
        self.id = next(record.connections)

    @classmethod
    async def open(cls, record, wire, group, address, key):
        """`wire` has a `Request` and a `Reply`; `group` has a `name` and a public `key`."""
        self = cls(record, wire, await dial(group, address, key))
        record.write("opened", connection=self.id, group=group.name, address=address, key=key and key.public)
        return self

    def send(self, request):
        self.record.write("sent", connection=self.id, message=request)
        data = self.wire.Request.encode(request)
        self.stream.write(u32.encode(len(data)) + data)

    async def receive(self):
        length = u32.decode(await self.stream.read(4))
        if length > LARGEST_REPLY:
            raise ValueError(f"a reply of {length} bytes")
        reply = self.wire.Reply.decode(await self.stream.read(length))
        self.record.write("received", connection=self.id, message=reply)
        return reply

    def close(self):
        self.stream.close()
