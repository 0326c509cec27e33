"""A network that only one test has, with its own name servers and firewall. It needs root."""

import ctypes
import os
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from threading import Event

from servers import environment, program
from web import in_background

CLONE_NEWNET = 0x40000000
NAME_SERVERS = "127.9.1.53", "127.9.1.54"
_libc = ctypes.CDLL(None, use_errno=True)


class Network:
    """Until `close`, the calling thread and all that it starts have only this network's loopback.

    Raises PermissionError if the process may not make one."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.nft = folder, program("nftables")
        #: Each name's addresses, which both name servers know.
        self.names: dict[str, list[str]] = {}
        self.is_first_server_silent = Event()
        self.outside = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        if _libc.unshare(CLONE_NEWNET) != 0:
            os.close(self.outside)
            raise PermissionError(os.strerror(ctypes.get_errno()))
        self.ports: list[socket.socket] = []

    def start(self) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.configure("add table inet t; add chain inet t c { type filter hook input priority 0; }")
        for address, is_silent in zip(NAME_SERVERS, (self.is_first_server_silent, Event()), strict=True):
            self.ports.append(port := socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            port.bind((address, 53))
            in_background(self.answer_lookups, port, is_silent)
        (self.folder / "resolv.conf").write_text("".join(f"nameserver {it}\n" for it in NAME_SERVERS))
        (self.folder / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: dns\n")

    def close(self) -> None:
        for port in self.ports:
            port.close()
        if _libc.setns(self.outside, CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot leave the test's network")
        os.close(self.outside)

    def answer_lookups(self, port: socket.socket, is_silent: Event) -> None:
        with suppress(OSError):
            while True:
                query, peer = port.recvfrom(999)
                end, first_label = query.index(b"\0", 12), query[13 : 13 + query[12]].decode()
                is_for_ipv4 = query[end + 1 : end + 3] == b"\0\1"
                hosts = self.names.get(first_label, []) * is_for_ipv4
                head = query[:2] + b"\x81\x80\0\1\0" + bytes([len(hosts)]) + bytes(4)
                records = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(it) for it in hosts)
                if not is_silent.is_set():
                    port.sendto(head + query[12 : end + 5] + records, peer)

    def with_own_lookups(self, *command: str) -> list[str]:
        """The words that run a command which asks only this network's name servers."""
        mounts = " && ".join(f'mount --bind "$0/{it}" /etc/{it}' for it in ("resolv.conf", "nsswitch.conf"))
        return ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', str(self.folder), *command]

    def look_up(self, name: str) -> list[str]:
        """A name's addresses, in the order in which a program gets them."""
        code = f"import socket; print(*(it[4][0] for it in socket.getaddrinfo({name!r}, 1, type=socket.SOCK_STREAM)))"
        return subprocess.check_output(self.with_own_lookups(sys.executable, "-c", code), text=True).split()

    def configure(self, commands: str) -> None:
        subprocess.run([self.nft, commands], check=True, env=environment())

    def drop(self, packets: str) -> None:
        """Arriving packets that fit this rule of nftables vanish."""
        self.configure(f"add rule inet t c {packets} drop")

    def forget_idle(self, port: int, seconds: int) -> None:
        """A firewall before this port forgets a connection that has been idle for so long, as a NAT does."""
        for end in "sport", "dport":
            self.drop(f"meta l4proto tcp ct state invalid tcp {end} {port}")
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established").write_text(str(seconds))
