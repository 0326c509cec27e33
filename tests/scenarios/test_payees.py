"""A provider names its payee, and a gateway that is told of it sells for no other."""


def test_a_key_is_registered_only_with_a_payee_and_sells_only_for_the_one_that_is_expected(fleet):
    fleet.launch()
    said = fleet.run("register --key other.key")
    assert said.code != 0 and "--payee" in said.err, said

    line = f"facilitator --key shop.key --origin http://127.0.0.1:1 --listen 127.0.0.1:0 --payee {fleet.keys['other']}"
    said = fleet.run(line)
    assert said.code == 1 and "is not the `payee`" in said.err, said
    fleet.sell(fleet.gate(settings=f"payee = '{fleet.keys['payee']}'"))
