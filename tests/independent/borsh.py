"""Borsh, as docs/protocol.md describes it, over values that JSON can hold.

Bytes are hex strings, a structure is a dict, and a choice is a dict whose "is" names the variant.
Decoding is strict, so a decoded message says exactly what its bytes said.
"""

import io
from typing import Callable, NamedTuple


class Type(NamedTuple):
    encode: Callable  # value -> bytes
    read: Callable  # stream -> value

    def decode(self, data):
        stream = io.BytesIO(data)
        value = self.read(stream)
        if stream.read(1):
            raise ValueError("bytes are left over")
        return value


def take(stream, count):
    data = stream.read(count)
    if len(data) != count:
        raise ValueError("the message ends early")
    return data


def read_tag(stream, variants):
    tag = take(stream, 1)[0]
    if tag >= variants:
        raise ValueError(f"there is no variant {tag}")
    return tag


def unsigned(size):
    return Type(lambda n: n.to_bytes(size, "little"), lambda s: int.from_bytes(take(s, size), "little"))


def fixed(size):
    return Type(bytes.fromhex, lambda s: take(s, size).hex())


u8, u16, u32, u64 = unsigned(1), unsigned(2), unsigned(4), unsigned(8)
Bool = Type(u8.encode, lambda s: read_tag(s, 2) == 1)


def Struct(**fields):
    return Type(
        lambda value: b"".join(field.encode(value[name]) for name, field in fields.items()),
        lambda s: {name: field.read(s) for name, field in fields.items()},
    )


def Choice(**variants):
    """Each variant is a dict of its fields. They are numbered in the order given."""
    names = list(variants)
    bodies = [Struct(**fields) for fields in variants.values()]

    def encode(value):
        tag = names.index(value["is"])
        return u8.encode(tag) + bodies[tag].encode(value)

    def read(stream):
        tag = read_tag(stream, len(names))
        return {"is": names[tag], **bodies[tag].read(stream)}

    return Type(encode, read)


def Option(inner):
    return Type(
        lambda value: b"\0" if value is None else b"\1" + inner.encode(value),
        lambda s: inner.read(s) if read_tag(s, 2) else None,
    )


def Result(ok, error):
    return Choice(Err={"error": error}, Ok={"value": ok})


def List(item):
    return Type(
        lambda items: u32.encode(len(items)) + b"".join(map(item.encode, items)),
        lambda s: [item.read(s) for _ in range(u32.read(s))],
    )


def Sized(inner):
    """`inner`, after its length in bytes."""

    def encode(value):
        data = inner.encode(value)
        return u32.encode(len(data)) + data

    return Type(encode, lambda s: inner.decode(take(s, u32.read(s))))


String = Sized(Type(str.encode, lambda s: s.read().decode()))


def a(variant, /, **fields):
    """A value of a choice."""
    return {"is": variant, **fields}
