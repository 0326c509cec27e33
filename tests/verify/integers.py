"""Symbolic integers and doubles, on which the proof runs machine code.

A register is a polynomial over the integers that is congruent to it modulo 2^width, together with an
interval. A shift or a mask introduces a new unknown for its quotient. Z3 decides the few linear
questions that intervals cannot.
"""

import re

import z3


class Contradiction(Exception):
    """No input takes these branches."""


class World:
    """The unknowns of one run, what is known of them, and the branches taken."""

    def __init__(self):
        self.reset([])

    def reset(self, choices):
        """Starts a new run, which takes these branches first."""
        self.ranges, self.known, self.quotients, self.facts, self.names = [], {}, {}, [], []
        self.choices, self.taken, self.split_carries = list(choices), [], False

    def possible(self, claim):
        """Asks Z3 whether any input satisfies both the claim and all that is known."""
        solver = z3.SolverFor("QF_LIA")
        solver.add([z3.And(lo <= z3.Int(n), z3.Int(n) <= hi) for n, (lo, hi) in enumerate(self.ranges)])
        solver.add([z3.And(lo <= x.z3(), x.z3() <= hi) for x, lo, hi in self.facts] + [claim])
        answer = solver.check()
        assert answer != z3.unknown, "Z3 gave up"
        return answer == z3.sat

    def decide(self, x):
        """Whether x >= 0. If it can go both ways, so does the proof."""
        if x.lo >= 0 or x.hi < 0:
            return x.lo >= 0
        yes = self.choices.pop(0) if self.choices else True
        self.taken.append(yes)
        self.facts.append((x, 0, x.hi) if yes else (x, x.lo, -1))
        Integer(x.terms, *self.facts[-1][1:])
        return yes


world = World()


class Integer:
    """A polynomial in the unknowns, with an interval that contains its value.

    `terms` maps each monomial, a sorted tuple of unknowns, to its coefficient.
    """

    def __init__(self, terms, lo=None, hi=None):
        self.terms = {m: c for m, c in terms.items() if c}
        self.constant = self.terms.get((), 0)
        self.key = frozenset(t for t in self.terms.items() if t[0])
        bounds = world.known.get(self.key)
        if bounds is None:
            bounds = 0, 0
            for monomial, c in self.key:
                ends = [c]
                for n in monomial:
                    ends = [e * r for e in ends for r in world.ranges[n]]
                bounds = bounds[0] + min(ends), bounds[1] + max(ends)
        if lo is not None:
            bounds = max(bounds[0], lo - self.constant), min(bounds[1], hi - self.constant)
        if bounds[0] > bounds[1]:
            raise Contradiction
        world.known[self.key] = bounds
        if world.split_carries:
            world.known[frozenset((m, -c) for m, c in self.key)] = -bounds[1], -bounds[0]
        self.lo, self.hi = bounds[0] + self.constant, bounds[1] + self.constant

    def __add__(self, o):
        o, terms = number(o), dict(self.terms)
        for m, c in o.terms.items():
            terms[m] = terms.get(m, 0) + c
        return Integer(terms, self.lo + o.lo, self.hi + o.hi)

    def __mul__(self, o):
        o, terms = number(o), {}
        for m, c in self.terms.items():
            for n, d in o.terms.items():
                mn = tuple(sorted(m + n))
                terms[mn] = terms.get(mn, 0) + c * d
        ends = [a * b for a in (self.lo, self.hi) for b in (o.lo, o.hi)]
        return Integer(terms, min(ends), max(ends))

    def __sub__(self, o):
        return self + number(o) * -1

    __radd__ = __add__

    def z3(self):
        assert all(len(m) < 2 for m in self.terms), "not linear"
        return z3.Sum([z3.IntVal(self.constant)] + [c * z3.Int(m[0]) for m, c in self.key])

    def divisible(self, k):
        """Whether every coefficient is a multiple of 2^k."""
        return all(c % 2**k == 0 for c in self.terms.values())

    def exact(self, k):
        """Divides by 2^k, which must divide every coefficient."""
        return Integer({m: c >> k for m, c in self.terms.items()}, -(-self.lo >> k), self.hi >> k)

    def __rshift__(self, k):
        """The floor of self / 2^k."""
        if self.lo >> k == self.hi >> k:
            return number(self.lo >> k)
        rest = Integer({m: c % 2**k if not m or c % 2**k == 0 else c for m, c in self.terms.items()})
        name = rest.key, rest.constant, k
        if name not in world.quotients:
            q = world.quotients[name] = unknown(rest.lo >> k, rest.hi >> k)
            world.facts.append((rest - q * 2**k, 0, 2**k - 1))
        return Integer(((self - rest).exact(k) + world.quotients[name]).terms, self.lo >> k, self.hi >> k)

    def low(self, k):
        """The low k bits, as an unsigned number."""
        if world.split_carries and k == 64 and (self.hi >> k) - (self.lo >> k) == 1:
            world.decide(self - (self.hi >> k << k))
            self = Integer(self.terms)
        rest = Integer((self - (self >> k) * 2**k).terms, 0, 2**k - 1)
        if world.split_carries and k == 64 and self.hi - self.lo >> 65:
            # A word gets a name of its own, so that intervals can follow the borrows between words.
            if not any(value.terms == rest.terms for _, value in world.names):
                world.names.append((unknown(0, 2**k - 1), rest))
            return next(name for name, value in world.names if value.terms == rest.terms)
        return rest

    def signed(self, w):
        """The low w bits, as a signed number."""
        return (self + 2 ** (w - 1)).low(w) - 2 ** (w - 1)

    def wrap(self, w):
        """The same register, nearest to zero."""
        x = Integer({m: c for m, c in self.terms.items() if c % 2**w})
        return x - ((x.lo + x.hi) // 2 + 2 ** (w - 1) >> w << w)

    def value(self):
        assert self.lo == self.hi, "this must not depend on the data"
        return self.lo


def number(x):
    return x if isinstance(x, Integer) else Integer({(): x})


def unknown(lo, hi):
    """A new unknown that may have any value from lo to hi."""
    if lo == hi:
        return number(lo)
    world.ranges.append((lo, hi))
    return Integer({(len(world.ranges) - 1,): 1})


class Double:
    """Holds a whole number. One that does not fit is rounded either way, which covers every rounding mode."""

    def __init__(self, x):
        k = max(0, max(-x.lo, x.hi).bit_length() - 53)
        if not x.divisible(k):
            assert x.lo >> k + 52 == x.hi >> k + 52 == 1, "rounding across a power of two"
            h = unknown(x.lo >> k, -(-x.hi >> k))
            Integer((x - h * 2**k).terms, 1 - 2**k, 2**k - 1)
            x = h * 2**k
        self.x = x


def double(v):
    """The whole number that a register holds when it is read as a double."""
    if isinstance(v, Double):
        return v.x
    v = v.low(64)
    exponent = (v >> 52).value()
    assert 1075 <= exponent < 2047
    return (v - (exponent - 1 << 52)) * 2 ** (exponent - 1075)


def bits(v):
    """The bits of a register that may hold a double."""
    if not isinstance(v, Double):
        return v
    k = v.x.lo.bit_length() - 53
    assert v.x.lo > 0 and k >= 0 and v.x.hi.bit_length() == k + 53 and v.x.divisible(k), "the exponent varies"
    return v.x.exact(k) + (k + 1074 << 52)


def binary(op, w, a, b):
    """Performs one LLVM operation on two registers of width w."""
    if op in ("fadd", "fsub"):
        return Double(double(a) + double(b) * (1 if op == "fadd" else -1))
    a, b = (Integer(x.terms, x.lo, x.hi) if world.split_carries else bits(x) for x in (a, b))
    if op in ("add", "sub", "mul"):
        return {"add": a.__add__, "sub": a.__sub__, "mul": a.__mul__}[op](b).wrap(w)
    if op in ("shl", "lshr", "ashr"):
        k = b.value()
        return (a * 2**k).wrap(w) if op == "shl" else (a.low(w) if op == "lshr" else a.signed(w)) >> k
    if w == 1:
        a, b = (number(int(world.decide(x.low(1) - 1))) for x in (a, b))
    a, b = (b, a) if a.lo == a.hi else (a, b)
    c = b.lo % 2**w if b.lo == b.hi else None
    if c is not None and a.lo == a.hi:
        return number({"and": c.__and__, "or": c.__or__, "xor": c.__xor__}[op](a.lo % 2**w))
    if op == "and" and c is not None:
        a, runs = a.low(64) if world.split_carries and c < 2**64 else a, re.finditer("1+", bin(c)[:1:-1])
        return sum(
            (a.low(run.end()) - a.low(run.start()) if run.start() else a.low(run.end()) for run in runs), number(0)
        )
    if op == "xor" and c in (0, 2**w - 1):
        return a * -1 - 1 if c else a
    if op == "xor" and c == 1 and 0 <= a.lo and a.hi <= 1:
        return a * -1 + 1
    for x, y in ((a, b), (b, a)):
        x = x.low(w)
        if op == "or" and y.divisible(x.hi.bit_length()):
            return x + y
    raise AssertionError(f"cannot follow {op}")


def compare(how, w, a, b):
    """Performs LLVM's icmp. If either answer is possible, the proof branches."""
    a, b = (x.signed(w) if how[0] == "s" else x.low(w) for x in (a, b))
    if how in ("eq", "ne"):
        return (world.decide(a - b) and world.decide(b - a)) == (how == "eq")
    return world.decide({"ge": a - b, "gt": a - b - 1, "le": b - a, "lt": b - a - 1}[how[1:]])
