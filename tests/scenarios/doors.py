"""Makes the stores that earlier releases could leave, in which orders and bare vouchers are mixed."""

import sqlite3
import zlib
from contextlib import closing, contextmanager
from pathlib import Path

BARE, ORDERS = 1, 3


def set_door(store, door):
    """`store` is a file or a database. With `None` it has no record of its kind, as one of an earlier release."""
    if isinstance(store, Path):
        with closing(sqlite3.connect(store, timeout=60)) as file, file:
            file.execute("DELETE FROM meta WHERE id = 40")
            if door:
                file.execute("INSERT INTO meta VALUES (40, ?)", [sealed(b"meta" + (40).to_bytes(8, "little"), door)])
        return
    store.sql("DELETE FROM meterline.record WHERE name IN ('memo door', 'memo opening')")
    if door:
        body = sealed((9).to_bytes(4, "little") + b"memo door", door).hex()
        store.sql(f"INSERT INTO meterline.record VALUES ('memo door', 1, '\\x{body}')")


def sealed(key, door):
    return bytes([door]) + zlib.crc32(key + bytes([door])).to_bytes(4, "little")


@contextmanager
def taking_bare_vouchers(store, afterwards=None):
    """Lets `accept` use a gateway's store. By default, the next gateway that starts converts it."""
    set_door(store, BARE)
    yield
    set_door(store, afterwards)
