"""The client, written from the prose, must agree with the documents' test vectors."""

import json
import re
import unittest
from pathlib import Path

import protocol as p
import protocol_ledger as pl
import zip215
from borsh import a

DOCS = Path(__file__).parents[2] / "docs"
VECTORS = json.loads((DOCS / "vectors.json").read_text())
LEDGER, PAYMENTS, TREES = VECTORS["ledger"], VECTORS["payments"], VECTORS["trees"]
ACCOUNT = {"hub": 2, "index": 5}
GROUP = [{**statement, "account": ACCOUNT} for statement in PAYMENTS["group"]]
HUB_KEY = PAYMENTS["hub"]["public"]


def decode(kind, text):
    return kind.decode(bytes.fromhex(text))


class Payments(unittest.TestCase):
    voucher = p.sign_voucher(p.Key(bytes.fromhex(PAYMENTS["signer"]["seed"])), LEDGER, ACCOUNT, 7, 200)

    def test_a_voucher(self):
        self.assertEqual(p.voucher_message(LEDGER, self.voucher).hex(), PAYMENTS["voucher_message"])
        self.assertEqual(p.Voucher.encode(self.voucher).hex(), PAYMENTS["voucher"]["bytes"])

    def test_odd_signatures(self):
        signer, message = p.OddKey(bytes.fromhex(PAYMENTS["signer"]["seed"])), p.voucher_message(LEDGER, self.voucher)
        listed = PAYMENTS["odd_vouchers"]
        valid = [decode(p.Voucher, text)["signature"] for text in listed["valid"]]
        invalid = [decode(p.Voucher, text)["signature"] for text in listed["invalid"].values()]
        ours = [signer.sign(message) for _ in range(zip215.KINDS)]
        self.assertEqual((len(set(ours)), ours[0], ours[8:]), (len(valid), valid[0], valid[8:]))
        for signature in valid + ours:
            self.assertTrue(p.signed_by(signer.public, message, signature))
            self.assertFalse(p.signed_by(signer.public, b"another message", signature))
        for signature in invalid + signer.nearly_sign(message):
            self.assertFalse(p.signed_by(signer.public, message, signature))

    def test_a_receipt_proves_its_statement_and_no_other(self):
        receipt = decode(p.Receipt, PAYMENTS["receipt"]["bytes"])
        self.assertEqual(receipt["statement"], GROUP[2])
        self.assertEqual([p.run_is_signed(HUB_KEY, [s], receipt["proof"]) for s in GROUP], [0, 0, 1, 0, 0])

    def test_requests(self):
        submission = {"voucher": self.voucher, "attempt": GROUP[1]["attempt"], "price": 100}
        repeat = {**submission, "voids": 9, "is_repeat": True}
        provider = a("Provider", provider=7)
        for name, request in {
            "hello as provider 7": a("Hello", version=p.VERSION, ledger=LEDGER, hub=2, party=provider),
            "submit the voucher, attempt 1001, price 100, a repeat after 9 voids": a("Submit", submissions=[repeat]),
            "ask 4: balance of account 5": a("Ask", id=4, query=a("Balance", index=5)),
        }.items():
            self.assertEqual(p.Request.encode(request).hex(), PAYMENTS["messages"][name], name)

    def test_a_delegation_and_an_envelope(self):
        delegation = p.delegate(p.Key(bytes.fromhex(PAYMENTS["signer"]["seed"])), LEDGER, 7, HUB_KEY)
        listed = PAYMENTS["messages"]["delegate: provider 7, whose hot key is the signer's here, to the hub's key"]
        self.assertEqual(p.Request.encode(a("Delegate", delegations=[delegation])).hex(), listed)
        envelope = p.RELAY.Request.encode({"channel": 2, "message": a("Ping")})
        self.assertEqual(envelope.hex(), PAYMENTS["messages"]["to a relay: ping on channel 2"])

    def test_replies(self):
        found = decode(p.Reply, PAYMENTS["messages"]["found 4: not yours"])
        self.assertEqual(found, a("Found", id=4, result=a("Err", error=a("NotYours"))))
        self.assertEqual(decode(p.Reply, PAYMENTS["messages"]["10 voids"]), a("Voids", count=10))
        held = decode(p.Reply, PAYMENTS["messages"]["hold back account 5 for 40 ms"])
        self.assertEqual(held, a("HoldBack", index=5, ms=40))
        name = "answers from 6: statement 1, over limit with 9 left, again, statement 2"
        reply = decode(p.Reply, PAYMENTS["messages"][name])
        self.assertEqual((reply["first"], reply["resent"]), (6, False))
        first, refused, again, second = reply["answers"]
        self.assertEqual([refused, again], [a("Refused", refusal=a("OverLimit", available=9)), a("Again")])
        run = [p.statement_of(LEDGER, GROUP[1], first), p.statement_of(LEDGER, GROUP[2], second)]
        self.assertTrue(p.run_is_signed(HUB_KEY, run, reply["proof"]))


class Trees(unittest.TestCase):
    root = decode(p.Root, TREES["root"]["bytes"])

    def test_the_root_follows_from_the_leaves(self):
        pairs = p.PAIRS.root(dict(TREES["pairs of provider 7"]))
        self.assertEqual(p.PROVIDERS.root({7: {"pairs": pairs}}), self.root["providers"])
        self.assertEqual(p.ACCOUNTS.root(dict(TREES["accounts"])), self.root["accounts"])
        self.assertEqual(p.root_id(self.root), TREES["root_id"])

    def test_proofs(self):
        accounts = self.root["accounts"]
        present = decode(p.ACCOUNTS.Proof, TREES["proof of account 1"])
        absent = decode(p.ACCOUNTS.Proof, TREES["proof that account 4 is absent"])
        self.assertEqual(p.ACCOUNTS.open(accounts, 1, present), dict(TREES["accounts"])[1])
        self.assertIsNone(p.ACCOUNTS.open(accounts, 4, absent))
        self.assertRaises(ValueError, p.ACCOUNTS.open, accounts, 1, absent)
        self.assertEqual(p.open_pair(self.root, 5, 7, decode(p.PairProof, TREES["proof of pair 5, 7"])), 500)


class Ledger(unittest.TestCase):
    listed = re.findall(r"^([a-z ]+):\n((?:  [0-9a-f]+\n)+)", (DOCS / "protocol-ledger.md").read_text(), re.M)
    vectors = {name: bytes.fromhex(text) for name, text in listed}
    keys = [p.Key(bytes([n]) * 32) for n in range(21)]
    id = vectors["ledger id"].hex()

    def test_genesis(self):
        public = [key.public for key in self.keys]
        accounts = [{"owner": key, "signer": key, "deposit": 100, "pairs": 3} for key in public[5:7]]
        admission = dict(key=public[0], owner=public[12], addresses=["hub:7000"], relays=[], validators=public[13:17])
        genesis = {
            "salt": 7,
            "admin": public[11],
            "terms": dict(zip(pl.DEFAULT_TERMS, (6, 40, 4, 1, 0, 7, 5, 3))),
            "balances": [{"key": public[9], "amount": 1000}],
            "providers": [{"key": public[n], "payee": public[n + 16]} for n in (2, 3, 4)],
            "validators": [{"key": public[n], "address": f"v{n}:1", "proof_address": f"v{n}:2"} for n in range(13, 18)],
            "hubs": [{"admission": {**admission, "quorum": 3, "max_pairs": 100}, "accounts": accounts}],
        }
        self.assertEqual(pl.genesis_file(genesis), self.vectors["genesis"])
        self.assertEqual(pl.ledger_id(genesis), self.id)

    def test_a_deposit(self):
        action = a("Deposit", account={"hub": 0, "index": 1}, amount=25)
        deposit = pl.sign_transaction(self.keys[9], self.id, 9, 1, action)
        self.assertEqual(pl.Transaction.encode(deposit), self.vectors["deposit"])
        self.assertEqual(pl.transaction_id(deposit["body"]), self.vectors["deposit id"].hex())

    def test_a_claim_and_its_outcome(self):
        root, claim = (pl.Transaction.decode(self.vectors[name])["body"]["action"] for name in ("root", "claim"))
        signers = [self.keys[n] for n in (0, 13, 14, 15)]
        attestations = [pl.attest(key, pl.root_message(root["root"])) for key in signers]
        self.assertCountEqual([root["hub"], *root["validators"]], attestations)
        leaf = p.PROVIDERS.open(root["root"]["providers"], 2, claim["rows"][0]["proof"])
        self.assertEqual(leaf, {"pairs": p.PAIRS.root({1: {"total": 5}})})
        outcome = pl.Reply.decode(self.vectors["found outcome of claim"])["finding"]["value"]["outcome"]
        bad_rows = [{"place": 1, "why": a("UnknownRoot")}]
        self.assertEqual(outcome, a("Ok", value=a("Claimed", provider=2, paid=5, bad_rows=bad_rows)))

    def test_messages(self):
        self.assertEqual(pl.Request.decode(self.vectors["hello"]), a("Hello", version=pl.VERSION, ledger=self.id))
        self.assertEqual(pl.Request.decode(self.vectors["ask feed"])["query"]["start"], {"height": 1, "offset": 0})
        feed, hub, provider = (
            pl.Reply.decode(self.vectors[f"found {name}"])["finding"]["value"] for name in ("feed", "hub", "provider")
        )
        self.assertEqual([event["is"] for event in feed["events"]], ["Block", "RootPosted", "Deposited"])
        self.assertEqual((hub["deposited"], hub["pool"]), (225, 220))
        self.assertEqual(provider["paid"], [{"hub": 0, "amount": 5}])


class Exits(unittest.TestCase):
    vectors = json.loads((DOCS / "vectors-exits.json").read_text())
    root = decode(pl.Freeze, vectors["freeze"]["bytes"])["root"]

    def action(self, name):
        return decode(pl.Action, self.vectors["actions"][name])

    def test_the_frozen_root_follows_from_its_leaves(self):
        leaves = p.Leaves(dict(self.vectors["accounts"]), {7: dict(self.vectors["pairs of provider 7"])})
        self.assertEqual({**self.root, **leaves.nodes()}, self.root)

    def test_the_proofs_in_the_actions(self):
        present, fraud = self.action("present the receipt"), self.action("prove fraud by the receipt")
        self.assertEqual({"provider": present["proof"], "pair": present["rows"][0]["pair"]}, fraud["proof"])
        self.assertEqual(p.open_pair(self.root, 5, 7, fraud["proof"]), 200)
        leaf = p.ACCOUNTS.open(self.root["accounts"], 5, self.action("refund account 5")["proof"])
        self.assertEqual(leaf, dict(self.vectors["accounts"])[5])

    def test_reserving_and_settling(self):
        reserve, settle = self.action("reserve the receipt"), self.action("settle the receipt")
        presented = self.action("present the receipt")["rows"][0]
        self.assertEqual((reserve["hub"], reserve["provider"], settle["provider"]), (2, 7, 7))
        for field in "receipt", "signer", "voucher":
            self.assertEqual(reserve["rows"][0][field], presented[field])
        self.assertEqual(p.open_pair(self.root, 5, 7, settle["pair"]), 200)
        self.assertEqual(settle["leaf"], self.action("refund account 5")["proof"])

    def test_closing_and_freezing(self):
        self.assertEqual(self.action("close hub 2, with successor 3"), a("CloseHub", hub=2, successor=3))
        self.assertEqual(self.action("freeze hub 2"), a("Freeze", hub=2))
