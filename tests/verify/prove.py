"""Proves the verifier's field and scalar arithmetic for all inputs within their stated bounds.

Random tests cannot reach a carry that fails once in 2^50, but an attacker who tries hashes can. So this
compiles each operation with overflow checks on, and runs the LLVM IR and the AVX2 assembly on unknowns.
An operation is right if, in every lane, its result less the expected value is a polynomial whose
coefficients are all multiples of the modulus, and its limbs are within their bounds. Nothing is run
natively, so every backend is proved whichever of them this processor supports.

    prove.py PROJECT SCRATCH [the start of a claim's title]
"""

import sys
from pathlib import Path

import z3
from integers import Contradiction, Integer, bits, number, unknown, world
from llvm import load, run
from probes import compile_probes

ONLY = sys.argv[3] if len(sys.argv) > 3 else ""
P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
# The bound on the limbs of a product in the serial backend.
S = 2**51 + 2**18
# Each backend's lanes, the bits from one limb to the next, the range of a limb that may be multiplied, and that of a
# product's limb. With no range, a limb may hold anything, and only its low bits count.
BACKENDS = {
    "ifma": (8, 52, None, (0, 2**56 - 1)),
    "avx2": (4, 51, (0, 2**51 + 2**17 - 1), (-(2**59), 2**59)),
    "serial": (1, 51, (-4 * S, 4 * S), (-S, S)),
}


def call(name, *arguments):
    """Calls a probe, and returns the words that it wrote. A list is passed by reference."""
    out, pointer = {}, lambda words: [({8 * n: x for n, x in enumerate(words)}, 0)]
    run(name, [[(out, 0)]] + [pointer(a) if isinstance(a, list) else [number(a)] for a in arguments])
    return [bits(out[at]) for at in sorted(out)]


def total(limbs, width):
    """The number that these limbs stand for."""
    return sum(limb * 2 ** (width * n) for n, limb in enumerate(limbs))


def expanded(x):
    """With names replaced by what they stand for, and carries by the values that later branches fixed."""
    carries = [
        (q, Integer({**dict(key), (): constant}), k) for (key, constant, k), q in world.quotients.items() if q.key
    ]
    for name, value in world.names[::-1] + [(q, y.lo >> k) for q, y, k in carries if y.lo >> k == y.hi >> k]:
        x = Integer((x + (name - value) * -x.terms.get(next(iter(name.terms)), 0)).terms)
    return x


def congruent(a, b, modulus):
    assert all(c % modulus == 0 for c in (a - b).terms.values()), "the value is wrong"


def never(claim, what):
    assert not world.possible(claim), what


def prove(title, claim):
    """Checks a claim along every path that some input takes. A false claim raises AssertionError."""
    if not title.startswith(ONLY):
        return
    paths, waiting = 0, [[]]
    while waiting:
        choices = waiting.pop()
        world.reset(choices)
        try:
            note, paths = claim(), paths + 1
        except Contradiction:
            assert world.taken
        waiting += [world.taken[:n] + [False] for n in range(len(choices), len(world.taken))]
    assert paths > 0, "no path was followed to its end"
    print(f"proved  {title}{note or ''}" + (f" ({paths} paths)" if paths > 1 else ""), flush=True)


def field(name, lanes, width, tight, product):
    """Proves each of a backend's operations, given the bounds of a tight limb and of a product's."""
    loose = -4 * product[1], 4 * product[1]

    def fresh(bounds):
        if bounds is None:
            return [unknown(0, 2**width - 1) + unknown(0, 2 ** (64 - width) - 1) * 2**width for _ in range(5 * lanes)]
        return [unknown(*bounds) for _ in range(5 * lanes)]

    def read(limbs, bounds):
        return [x.low(width) if bounds is None else x.signed(64) for x in limbs]

    def values(limbs, bounds):
        return [total(read(limbs[lane::lanes], bounds), width) for lane in range(lanes)]

    def within(limbs, bounds):
        lo, hi = min(x.lo for x in limbs), max(x.hi for x in limbs)
        assert bounds is None or (bounds[0] <= lo and hi <= bounds[1]), f"limbs from {lo} to {hi} are out of bounds"
        return f": limbs from {lo / 2**width:.7g} to {hi / 2**width:.13g} times 2^{width}"

    def holds(out, expected, bounds):
        assert len(out) == 5 * lanes
        for ours, theirs in zip(values(out, bounds), expected, strict=True):
            congruent(ours, theirs, P)
        return within(read(out, bounds), bounds)

    def two(op, bounds, rule, result):
        a, b = fresh(bounds), fresh(bounds)
        return holds(call(f"{name}_{op}", a, b), map(rule, values(a, bounds), values(b, bounds)), result)

    def one(op, bounds, rule, result):
        a = fresh(bounds)
        return holds(call(f"{name}_{op}", a), map(rule, values(a, bounds)), result)

    def negate():
        a = fresh(loose)
        for mask in range(256):
            for n, x in enumerate(call(f"{name}_negate", a, mask)):
                assert x.signed(64).terms == (a[n] * (-1 if mask >> n % lanes & 1 else 1)).terms

    def set_lane():
        a, b = fresh(loose), fresh(loose)
        for lane in range(lanes):
            for n, x in enumerate(call(f"{name}_set_lane", a, b, lane)):
                assert x.signed(64).terms == (b if n % lanes == lane else a)[n].terms

    def load():
        numbers = [[unknown(0, 1) for _ in range(256)] for _ in range(lanes)]
        words = [total(n[at : at + 64], 1) for n in numbers for at in range(0, 256, 64)]
        return holds(call(f"{name}_load", words), [total(n[:255], 1) for n in numbers], tight and (0, 2**51 - 1))

    def lane():
        a = fresh(tight)
        for n, value in enumerate(values(a, tight)):
            out = [x.signed(64) for x in call(f"{name}_lane", a, n)]
            congruent(total(out, 51), value, P)
            within(out, tight if name == "serial" else (-S, S))

    prove(f"{name} loose", lambda: one("loose", tight, lambda a: a, loose if name == "serial" else product))
    prove(f"{name} mul", lambda: two("mul", tight, Integer.__mul__, product))
    prove(f"{name} square", lambda: one("square", tight, lambda a: a * a, product))
    prove(f"{name} tighten", lambda: one("tighten", loose, lambda a: a, tight))
    prove(f"{name} add", lambda: two("add", (loose[0] // 2, loose[1] // 2), Integer.__add__, loose))
    prove(f"{name} sub", lambda: two("sub", (loose[0] // 2, loose[1] // 2), Integer.__sub__, loose))
    prove(f"{name} negate, for all 256 masks", negate)
    prove(f"{name} set_lane", set_lane)
    prove(f"{name} load", load)
    prove(f"{name} lane", lane)


def words(count):
    return [unknown(0, 2**64 - 1) for _ in range(count)]


def result(name, a):
    return total([x.low(64) for x in call(name, a)], 64)


def store():
    a = [unknown(-4 * S, 4 * S) for _ in range(5)]
    out = result("serial_store", a)
    never(out.z3() >= P, "the residue is not the least")
    never(z3.And([(total(a, 51) - out).z3() != n * P for n in range(-6, 7)]), "the value is wrong")


def odd_residue(name, count, below):
    a = words(count)
    a[-1], world.split_carries = unknown(0, below - 1 >> 64 * (count - 1)), True
    out = expanded(result(name, a))
    congruent(out, total(a, 64), L)
    congruent(out, number(1), 2)


def below():
    a = words(4)
    never((total(a, 64).z3() < L) != (result("below", a).z3() == 1), "s is judged wrongly")


if __name__ == "__main__":
    load(compile_probes(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()))
    for name, bounds in BACKENDS.items():
        field(name, *bounds)
    prove("store gives the least residue", store)
    prove("any 512-bit hash becomes an odd residue modulo L", lambda: odd_residue("challenge", 8, 2**512))
    prove("any s below L becomes an odd residue", lambda: odd_residue("odd", 4, L))
    prove("is_below_order is exactly s < L", below)
