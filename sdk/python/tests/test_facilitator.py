"""The wrapper that cancels lost settlements."""

import asyncio

from x402.schemas import PaymentPayload, PaymentRequirements, SettleResponse

from meterline.x402_facilitator import MAX_WAITING, Facilitator

TERMS = PaymentRequirements(
    scheme="batch-settlement", network="mline:00", asset="meterline", amount="1", pay_to="0", max_timeout_seconds=30
)


def test_a_flood_of_replays_drops_no_cancellation():
    """The first cancellation is held up until the flood is over."""
    owed, is_over = set(), asyncio.Event()

    class Client:
        async def settle(self, payload, terms):
            if not terms.extra.get("cancel"):
                owed.add(terms.extra["settlementKey"])
            else:
                if asyncio.current_task() is not flooder:
                    await is_over.wait()
                owed.remove(terms.extra["settlementKey"])
            reason = "meterline_cancelled" if terms.extra.get("cancel") else "meterline_replay"
            return SettleResponse(success=False, error_reason=reason, transaction="", network=terms.network)

    async def flood():
        wrapper, payload = Facilitator(Client()), PaymentPayload(accepted=TERMS, payload={})
        for _ in range(MAX_WAITING + 10):
            await wrapper.settle(payload, TERMS)
        waiting = len(owed)
        is_over.set()
        await asyncio.gather(*asyncio.all_tasks() - {flooder})
        return waiting

    with asyncio.Runner() as runner:
        flooder = runner.get_loop().create_task(flood())
        assert (runner.get_loop().run_until_complete(flooder), len(owed)) == (MAX_WAITING, 0)


def test_a_cancellation_names_its_order_and_nothing_else_of_the_payers_and_outlasts_a_store_that_is_down():
    sent, reasons = [], ["meterline_short", "meterline_busy", "meterline_cancelled"]
    order = {"call": "ab", "seq": 1, "unanswered": ["cd"]}
    payload = {
        "voucher": {"total": "1", "account": "\ud800"},
        "order": {**order, "limit": [[]], "junk": "x"},
        "junk": 1,
    }

    class Client:
        async def settle(self, payment, terms):
            sent.append(payment.payload)
            return SettleResponse(success=False, error_reason=reasons.pop(0), transaction="", network=terms.network)

    async def settle():
        await Facilitator(Client()).settle(PaymentPayload(accepted=TERMS, payload=payload), TERMS)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(settle())
    assert sent[1:] == [{"voucher": {"total": "1"}, "order": order}] * 2


def test_an_answer_leaves_only_once_its_confirmation_is_accepted():
    async def serve(*reasons):
        replies = iter([None, *reasons])

        class Client:
            async def settle(self, _, terms):
                reason = next(replies)
                return SettleResponse(success=not reason, error_reason=reason, transaction="", network=terms.network)

        terms = TERMS.model_copy(update={"extra": {"paymentFlow": "escrow"}})
        wrapper, payload = Facilitator(Client()), PaymentPayload(accepted=terms, payload={})
        return [(await wrapper.settle(payload, terms)).success for _ in range(2)]

    assert asyncio.run(serve("meterline_busy", None)) == [True, True]
    assert asyncio.run(serve("meterline_busy", "meterline_closed")) == [True, False]
