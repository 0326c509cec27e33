"""One PostgreSQL server, with a database for each provider that has several instances."""

from addresses import reserve_port
from servers import Postgres


class Databases:
    def __init__(self):
        self.server = None

    def new(self, name):
        """The URL of an empty database. The server starts with the first."""
        self.server = self.server or Postgres(f"127.0.0.1:{reserve_port()}", "max_connections = 400")
        self.server.sql(f'CREATE DATABASE "{name}" OWNER shop')
        return self.server.url().removesuffix("shop") + name

    def close(self):
        if self.server:
            self.server.close()
