"""What routes have said that they charge. Remembering it saves a route's later calls the 402."""

import threading
from dataclasses import dataclass, field

from .messages import Json, Terms
from .voucher import unix_ms

MAX_ROUTES = 1024

#: A request's method, origin and path. A JSON-RPC request's item follows its path.
Route = tuple[str, str, str]


@dataclass(frozen=True)
class Offer:
    terms: Terms
    #: The price table of a model's route. It is empty for a route with a fixed price.
    prices: Json
    read_at_ms: int = field(default_factory=unix_ms)


class OfferCache:
    """The offers of the routes that named their terms most recently."""

    def __init__(self) -> None:
        self._offers: dict[Route, Offer] = {}
        self._lock = threading.Lock()

    def get(self, route: Route) -> Offer | None:
        return self._offers.get(route)

    def put(self, route: Route, offer: Offer) -> None:
        with self._lock:
            self._offers.pop(route, None)
            self._offers[route] = offer
            if len(self._offers) > MAX_ROUTES:
                del self._offers[next(iter(self._offers))]

    def forget(self, route: Route) -> None:
        with self._lock:
            self._offers.pop(route, None)
