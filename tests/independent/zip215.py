"""Ed25519 by the rules of ZIP-215, in plain Python: a verifier, and a signer of the unusual signatures that it accepts.

`cryptography` refuses most of those signatures, and it cannot make them. Points are in extended coordinates (RFC 8032).
"""

import functools
import hashlib

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
NEUTRAL = 0, 1, 1, 0
KINDS = 22


def add(p, q):
    a = (p[1] - p[0]) * (q[1] - q[0]) % P
    b = (p[1] + p[0]) * (q[1] + q[0]) % P
    c = 2 * p[3] * q[3] * D % P
    d = 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


@functools.cache
def multiples(point):
    """Row i holds 0 to 15 times 16^i times the point."""
    rows = []
    for _ in range(64):
        row = [NEUTRAL]
        for _ in range(16):
            row.append(add(row[-1], point))
        point = row.pop()
        rows.append(row)
    return rows


def times(scalar, point):
    return functools.reduce(add, (row[scalar >> 4 * i & 15] for i, row in enumerate(multiples(point))))


def number(data):
    return int.from_bytes(data, "little")


def decode(data):
    """Returns the point, or None. Unlike RFC 8032, ZIP-215 allows a y of P or more, and a sign on an x of zero."""
    sign, y = divmod(number(data), 1 << 255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if x * x % P != square:
        return None
    if x % 2 != sign:
        x = -x % P
    return x, y % P, 1, x * y % P


def encode(point):
    inverse = pow(point[2], -1, P)
    x, y = point[0] * inverse % P, point[1] * inverse % P
    return (y | x % 2 << 255).to_bytes(32, "little")


BASE = decode((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


def hashed(*parts):
    return number(hashlib.sha512(b"".join(parts)).digest()) % ORDER


def verify(public, message, signature):
    """Whether 8sB = 8R + 8hA, with s below the group's order."""
    key, r, s = decode(public), decode(signature[:32]), number(signature[32:])
    if not key or not r or s >= ORDER:
        return False
    x, y, z, t = times(s, BASE)
    difference = add(add(r, times(hashed(signature[:32], public, message), key)), (-x, y, z, -t))
    for _ in range(3):
        difference = add(difference, difference)
    return encode(difference) == encode(NEUTRAL)


@functools.cache
def torsion():
    """The eight points of small order, beginning with the neutral one."""
    generator = decode(bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
    return multiples(generator)[0][:8]


@functools.cache
def small_order_encodings():
    """All 14 ways to write those points."""
    ys = {number(encode(point)) % (1 << 255) for point in torsion()} | {P, P + 1}
    return sorted((y | sign << 255).to_bytes(32, "little") for y in ys for sign in (0, 1))


class Signer:
    def __init__(self, seed):
        digest = hashlib.sha512(seed).digest()
        self.scalar = number(digest[:32]) & (1 << 254) - 8 | 1 << 254
        self.prefix = digest[32:]
        self.public = encode(times(self.scalar, BASE))

    def complete(self, message, r, nonce):
        s = (nonce + hashed(r, self.public, message) * self.scalar) % ORDER
        return r + s.to_bytes(32, "little")

    def valid(self, message, kind):
        """Kinds 0 to 7 add a point of small order to the usual R. In the other 14, R itself has small order."""
        if kind >= 8:
            return self.complete(message, small_order_encodings()[kind - 8], 0)
        nonce = hashed(self.prefix, message)
        return self.complete(message, encode(add(times(nonce, BASE), torsion()[kind])), nonce)

    def nearly_valid(self, message):
        """Five signatures that ZIP-215 refuses, and that a careless verifier might accept."""
        nonce, usual = hashed(self.prefix, message), self.valid(message, 0)
        of_neutral = self.complete(message, encode(NEUTRAL), 0)
        return [
            usual[:32] + (number(usual[32:]) + ORDER).to_bytes(32, "little"),
            of_neutral[:31] + b"\x80" + of_neutral[32:],  # R was hashed in another encoding
            self.complete(message, encode(times(ORDER - nonce, BASE)), nonce),  # R has the wrong sign
            self.complete(message, (2).to_bytes(32, "little"), 0),  # R is not a point
            bytes(64),
        ]
