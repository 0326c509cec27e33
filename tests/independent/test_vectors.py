"""The client, written from the prose, must agree with the documents' test vectors."""

import json
import re
import tempfile
import unittest
from pathlib import Path

import protocol as p
import protocol_ledger as pl
from archive import Archive, Leaves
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

    def test_a_receipt_proves_its_statement_and_no_other(self):
        receipt = decode(p.Receipt, PAYMENTS["receipt"]["bytes"])
        self.assertEqual(receipt["statement"], GROUP[2])
        self.assertEqual([p.run_is_signed(HUB_KEY, [s], receipt["proof"]) for s in GROUP], [0, 0, 1, 0, 0])

    def test_requests(self):
        submission = {"voucher": self.voucher, "attempt": GROUP[1]["attempt"], "price": 100}
        provider = a("Provider", provider=7)
        for name, request in {
            "hello as provider 7": a("Hello", version=1, ledger=LEDGER, hub=2, party=provider),
            "submit the voucher, attempt 1001, price 100": a("Submit", submissions=[submission]),
            "ask 4: balance of account 5": a("Ask", id=4, query=a("Balance", index=5)),
        }.items():
            self.assertEqual(p.Request.encode(request).hex(), PAYMENTS["messages"][name], name)

    def test_replies(self):
        found = decode(p.Reply, PAYMENTS["messages"]["found 4: not yours"])
        self.assertEqual(found, a("Found", id=4, result=a("Err", error=a("NotYours"))))
        held = decode(p.Reply, PAYMENTS["messages"]["hold back account 5 for 40 ms"])
        self.assertEqual(held, a("HoldBack", index=5, ms=40))
        name = "answers: statement 1, over limit with 9 left, again, statement 2"
        reply = decode(p.Reply, PAYMENTS["messages"][name])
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
    keys = [p.Key(bytes([n]) * 32) for n in range(11)]
    id = vectors["ledger id"].hex()

    def test_genesis(self):
        public = [key.public for key in self.keys]
        accounts = [{"owner": key, "signer": key, "deposit": 100} for key in public[5:7]]
        genesis = {
            "salt": 7,
            "terms": {**pl.DEFAULT_TERMS, "finality": 2, "root_gap": 0, "bond": 50},
            "balances": [{"key": public[9], "amount": 1000}],
            "providers": public[2:5],
            "hubs": [{"key": public[0], "addresses": ["hub0:7000"], "bond": 50, "accounts": accounts}],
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
        leaf = p.PROVIDERS.open(root["root"]["providers"], 2, claim["rows"][0]["proof"])
        self.assertEqual(leaf, {"pairs": p.PAIRS.root({1: {"total": 5}})})
        outcome = pl.Reply.decode(self.vectors["found outcome of claim"])["finding"]["value"]["outcome"]
        bad_rows = [{"place": 1, "why": a("UnknownRoot")}]
        self.assertEqual(outcome, a("Ok", value=a("Claimed", provider=2, paid=5, bad_rows=bad_rows)))

    def test_messages(self):
        self.assertEqual(pl.Request.decode(self.vectors["hello"]), a("Hello", version=1, ledger=self.id))
        self.assertEqual(pl.Request.decode(self.vectors["ask feed"])["query"]["start"], {"height": 1, "offset": 0})
        feed, hub, provider = (
            pl.Reply.decode(self.vectors[f"found {name}"])["finding"]["value"] for name in ("feed", "hub", "provider")
        )
        self.assertEqual([event["is"] for event in feed["events"]], ["RootPosted", "Deposited", "RootFinal"])
        self.assertEqual((hub["deposited"], hub["pool"]), (225, 220))
        self.assertEqual(provider["paid"], [{"hub": 0, "amount": 5}])


class Disputes(unittest.TestCase):
    vectors = json.loads((DOCS / "vectors-disputes.json").read_text())
    leaves = Leaves(dict(vectors["accounts"]), {7: dict(vectors["pairs of provider 7"])})

    def test_the_archive(self):
        with tempfile.TemporaryDirectory() as folder:
            for name, text in self.vectors["archive"].items():
                (path := Path(folder, name)).parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(bytes.fromhex(text))
            self.assertEqual(Archive(Path(folder, self.vectors["ledger"], "2")).leaves(3), self.leaves)

    def test_our_proofs_are_the_same(self):
        names = "present the receipt", "refund account 5"
        present, refund = (decode(pl.Action, self.vectors["winding up"][name]) for name in names)
        self.assertEqual(
            {"provider": present["proof"], "pair": present["rows"][0]["pair"]}, self.leaves.pair_proof(5, 7)
        )
        self.assertEqual(refund["proof"], self.leaves.account_proof(5))

    def test_challenges(self):
        kinds = {decode(pl.Action, text)["evidence"]["is"] for text in self.vectors["challenges"].values()}
        self.assertEqual(kinds, {"Shorted", "Account", "AccountFell", "ProviderFell", "PairFell"})
