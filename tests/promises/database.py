"""PostgreSQL with a synchronous standby, and a database for each provider that uses it. Its methods block."""

from servers import PASSWORD, Postgres, wait_for


class Database:
    def __init__(self, addresses):
        self.addresses, self.primary, self.standby = addresses, None, None

    def url(self, name, addresses):
        return f"postgres://shop:{PASSWORD}@{','.join(addresses)}/{name}"

    def start(self, names):
        self.primary = Postgres(self.addresses[0])
        for name in names:
            self.primary.sql(f"CREATE DATABASE {name} OWNER shop")
        self.standby = self.primary.standby(self.addresses[1])

    def received(self, name: str) -> list[list[int]]:
        """Each hub, and all that a store has taken there. It is empty while the primary does not answer."""
        try:
            rows = self.primary.sql("SELECT hub, sum(amount) FROM meterline.received GROUP BY hub", name)
        except OSError:
            return []
        return [list(map(int, row.split("|"))) for row in rows.split()]

    def put_clock_ahead(self, name: str, hours: int) -> None:
        now_ms = f"SELECT (extract(epoch FROM clock_timestamp() + '{hours} hours') * 1000)::int8"
        self.primary.sql(
            f"CREATE OR REPLACE FUNCTION meterline.now_ms() RETURNS int8 LANGUAGE sql AS $${now_ms}$$", name
        )

    def restart(self):
        """Brings back whichever server was struck, and returns once commits no longer wait for the standby."""
        for server in self.primary, self.standby:
            server.resume()
            if server.process.poll() is not None:
                server.start()
        wait_for(
            "the standby", lambda: "sync" in self.primary.sql("SELECT sync_state FROM pg_stat_replication").split()
        )

    def replace_old_primary(self):
        """After a promotion, the old primary's files are lost, and a new standby takes its address."""
        old, self.primary = self.primary, self.primary.standbys.pop()
        old.close()
        self.standby = self.primary.standby(old.address)

    def close(self):
        if self.primary:
            self.primary.close()
