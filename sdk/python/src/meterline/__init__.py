"""Pay for HTTP requests and token streams through Meterline's hubs.

The plug-ins for the official x402 packages are in `meterline.x402`.
"""

from .async_transport import AsyncPayingTransport, async_paying_client
from .inquiry import Balance, Refund
from .messages import PaymentError
from .transport import PayingTransport, paying_client
from .voucher import Signer, Voucher, new_call_id
from .wallet import Payment, Wallet

__all__ = [
    "AsyncPayingTransport",
    "Balance",
    "PayingTransport",
    "Payment",
    "PaymentError",
    "Refund",
    "Signer",
    "Voucher",
    "Wallet",
    "async_paying_client",
    "new_call_id",
    "paying_client",
]
