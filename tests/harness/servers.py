"""Debian's PostgreSQL and nginx, on loopback, for tests. It needs only Python's own library.

A missing program is installed: by root on the machine, and by anybody else under the build's folder.
Start a server from the main thread, since it ends with the thread that started it.

`servers.py install` only installs. `servers.py postgres` is for tests in other languages: it prints a new server's URL,
calls the method of `Postgres` that each line of its input names, answers with a line, and ends with its input.
"""

import fcntl
import json
import os
import pwd
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import closing, suppress
from functools import cache
from pathlib import Path

from addresses import own_host
from waits import require, within

UNPACKED = Path(os.environ.get("CARGO_TARGET_DIR") or Path(__file__).parents[2] / "target").resolve() / "servers"
PROGRAMS = {"postgresql": "usr/lib/postgresql/*/bin/postgres", "nginx": "usr/sbin/nginx", "nftables": "usr/sbin/nft"}
IS_ROOT = os.geteuid() == 0
PASSWORD = "test-password"


@cache
def program(package):
    def find():
        return next((it for root in (Path("/"), UNPACKED) for it in root.glob(PROGRAMS[package])), None)

    UNPACKED.mkdir(parents=True, exist_ok=True)
    with open(UNPACKED / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not find():
            install(package)
        return find()


def install(package):
    apt = ["apt-get", "--quiet", "--yes", "--no-install-recommends", "-oDPkg::Lock::Timeout=300"]
    if not IS_ROOT:
        for folder in "lists", "archives":
            (UNPACKED / folder / "partial").mkdir(parents=True, exist_ok=True)
        apt += [f"-oDir::State::lists={UNPACKED}/lists", f"-oDir::Cache={UNPACKED}", "-oDebug::NoLocking=1"]
    options = {"check": True, "stdout": sys.stderr, "env": os.environ | {"DEBIAN_FRONTEND": "noninteractive"}}
    subprocess.run([*apt, "update"], **options)
    subprocess.run([*apt, "install", package, *["--download-only"] * (not IS_ROOT)], **options)
    for archive in UNPACKED.glob("archives/*.deb"):
        subprocess.run(["dpkg", "--extract", archive, UNPACKED], **options)
        archive.unlink()


def environment():
    """It leaves out the caller's own settings for PostgreSQL, which may name a real server."""
    libraries = ":".join(map(str, [UNPACKED / "usr/lib", *UNPACKED.glob("usr/lib/*-linux-gnu")]))
    return {"PATH": os.environ["PATH"], "LD_LIBRARY_PATH": libraries}


def wait_for(what, condition):
    require(within(90, condition, 0.05), f"waited in vain for {what}")


class Server:
    """One process and its children, with a folder of its own. PostgreSQL refuses to run as root."""

    def __init__(self, address):
        self.address, self.process = address, None
        self.host, self.port = address.rsplit(":", 1)
        self.folder = self.own(Path(tempfile.mkdtemp(prefix="meterline-server-")))

    def own(self, path):
        if IS_ROOT:
            shutil.chown(path, "nobody")
        return path

    def command(self, *words):
        nobody = pwd.getpwnam("nobody")
        user = [f"--reuid={nobody.pw_uid}", f"--regid={nobody.pw_gid}", "--clear-groups"] * IS_ROOT
        return ["setpriv", *user, "--pdeathsig", "QUIT", *words]

    def run(self, *words):
        done = subprocess.run(self.command(*words), cwd=self.folder, env=environment(), capture_output=True, text=True)
        if done.returncode:
            raise ChildProcessError(f"{words[0]}: {done.stderr}")
        return done.stdout.strip()

    def spawn(self, *words):
        with open(self.folder / "log", "a") as log:
            options = {"cwd": self.folder, "env": environment(), "stdin": subprocess.DEVNULL}
            self.process = subprocess.Popen(self.command(*words), stdout=log, stderr=log, **options)

        def is_up():
            if self.process.poll() is not None:
                raise ChildProcessError(self.log())
            with suppress(OSError):
                self.probe()
                return True

        wait_for(words[0], is_up)

    def probe(self):
        socket.create_connection((self.host, self.port), 5).close()

    def log(self):
        return (self.folder / "log").read_text()

    def signal(self, how):
        if self.process and self.process.poll() is None:
            pid = self.process.pid
            os.kill(pid, how)
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                with suppress(ProcessLookupError):
                    os.kill(int(child), how)

    def pause(self):
        """It falls silent and closes no connection, as when its machine dies."""
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def kill(self):
        """PostgreSQL ends at once on this signal, and recovers as from a crash."""
        if self.process:
            self.process.send_signal(signal.SIGQUIT)
            self.resume()
            self.process.wait()

    def close(self):
        self.kill()
        shutil.rmtree(self.folder)


class Postgres(Server):
    """A server with the database `shop`, which the ordinary user `shop` owns. It starts at once."""

    def __init__(self, address, settings="", copy_of=None):
        super().__init__(address)
        self.programs, self.data, self.standbys = program("postgresql").parent, self.folder / "data", []
        if copy_of:
            self.tool("pg_basebackup", *copy_of.as_admin(), "-D", self.data, "-R", "--no-sync", "--checkpoint=fast")
        else:
            access = ["-U", "admin", "--auth-local=trust", "--auth-host=scram-sha-256"]
            self.tool("initdb", *access, "--no-sync", "--no-locale", "-E", "UTF8", "--wal-segsize=1", self.data)
            with open(self.data / "pg_hba.conf", "a") as rules:
                rules.write("host all all 127.0.0.0/8 scram-sha-256\n")
        self.configure(f"""
            listen_addresses = '{self.host}'
            port = {self.port}
            unix_socket_directories = '{self.folder}'
            dynamic_shared_memory_type = mmap
            max_wal_size = 1GB
            wal_keep_size = 256MB
            synchronous_standby_names = ''
            {settings}""")
        self.start()
        if not copy_of:
            self.sql(f"CREATE USER shop PASSWORD '{PASSWORD}'", "postgres")
            self.empty()

    def configure(self, settings):
        """They apply from the next start."""
        with open(self.data / "postgresql.conf", "a") as file:
            file.write(f"{settings}\n")

    def start(self):
        self.spawn(self.programs / "postgres", "-D", self.data)

    def probe(self):
        self.sql("SELECT", "postgres")

    def close(self):
        super().close()
        for standby in self.standbys:
            standby.close()

    def url(self, password=PASSWORD):
        """It names this server and its standbys."""
        hosts = ",".join(it.address for it in (self, *self.standbys))
        return f"postgres://shop{f':{password}' if password else ''}@{hosts}/shop"

    def as_admin(self):
        return ["-h", self.folder, "-p", self.port, "-U", "admin"]

    def tool(self, name, *words):
        return self.run(self.programs / name, *words)

    def sql(self, text, database="shop"):
        return self.tool("psql", *self.as_admin(), "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", text, database)

    def empty(self):
        self.sql("DROP DATABASE IF EXISTS shop WITH (FORCE)", "postgres")
        self.sql("CREATE DATABASE shop OWNER shop", "postgres")

    def standby(self, address, is_synchronous=True):
        """Starts a standby, which is closed with this server. If it is synchronous, each commit waits for it."""
        self.standbys.append(Postgres(address, copy_of=self))
        if is_synchronous:
            self.configure("synchronous_standby_names = '*'")
            self.sql("SELECT pg_reload_conf()")
        state = "sync" if is_synchronous else "async"
        streaming = "SELECT sync_state FROM pg_stat_replication WHERE state = 'streaming'"
        wait_for("the standby", lambda: state in self.sql(streaming).split())
        return self.standbys[-1]

    def promote(self):
        self.sql("SELECT pg_promote()")

    def dump(self, name="backup"):
        self.tool("pg_dump", *self.as_admin(), "--format=custom", "--file", f"{name}.dump", "shop")

    def restore(self, name="backup"):
        """Replaces the database by a dump."""
        self.empty()
        self.tool("pg_restore", *self.as_admin(), "--single-transaction", "--dbname=shop", f"{name}.dump")

    def snapshot(self, name="snapshot"):
        self.tool("pg_basebackup", *self.as_admin(), "-D", name, "--no-sync", "--checkpoint=fast")

    def roll_back(self, name="snapshot"):
        """Restarts the server on a snapshot of its files."""
        self.kill()
        shutil.rmtree(self.data)
        self.run("cp", "--archive", name, self.data)
        self.start()

    def use_tls(self, certificate, key):
        """Restarts the server with these, in PEM."""
        for name, text in ("server.crt", certificate), ("server.key", key):
            (self.data / name).write_text(text)
            self.own(self.data / name).chmod(0o600)
        self.configure("ssl = on")
        self.kill()
        self.start()


def nginx_site(address, instances):
    """deploy/nginx.conf with these addresses, and without TLS."""
    site = (Path(__file__).parents[2] / "deploy/nginx.conf").read_text()
    site, instances = re.sub(r".*(ssl_certificate|:841[23] ).*", "", site), list(instances)
    site = re.sub(r"server \S+:8411 (.*)", lambda line: "".join(f"server {it} {line[1]}" for it in instances), site)
    return site.replace("443 ssl", address)


class Nginx(Server):
    """The load balancer of deploy/nginx.conf. It starts at once. `X-Tried` lists where a request went."""

    def __init__(self, address, instances):
        super().__init__(address)
        self.url = f"http://{address}"
        folders = "".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / "nginx.conf").write_text(f"""
            daemon off;
            master_process off;
            pid nginx.pid;
            events {{ worker_connections 4096; }}
            http {{
                access_log off;
                add_header X-Tried $upstream_addr always;
                {folders}
                {nginx_site(address, instances)}
            }}""")
        self.spawn(program("nginx"), "-p", self.folder, "-c", "nginx.conf", "-e", "stderr")

    def kill(self):
        self.process.kill()
        self.process.wait()


def serve_postgres():
    with closing(Postgres(f"{own_host()}:15432")) as server:
        print(json.dumps(server.url()), flush=True)
        for line in sys.stdin:
            method, *arguments = json.loads(line)
            print(json.dumps(getattr(server, method)(*arguments) or ""), flush=True)


if __name__ == "__main__":
    {"install": lambda: [*map(program, PROGRAMS)], "postgres": serve_postgres}[sys.argv[1]]()
