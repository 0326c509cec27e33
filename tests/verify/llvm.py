"""An interpreter of LLVM IR over symbolic integers. An instruction that it does not know is an error.

Every value is a list of lanes. A pointer is (memory, offset), and a structure is a tuple.
"""

import re
import struct

from integers import Double, binary, compare, double, number, world

FUNCTIONS, CONSTANTS, ALIASES = {}, {}, {}
TYPE = r"(?:<\d+ x \w+>|\{[^}]*\}|\[[^%@]*\]|i\d+|double|ptr|void)"
NOISE = (
    r"\b(nuw|nsw|nneg|disjoint|exact|samesign|inbounds|nusw|tail|noundef|nonnull|noalias|readonly|writeonly|zeroext|fastcc|"
    r"internal|dead_on_\w+|writable|nofree|align \d+|"
    r"(dereferenceable|captures|range|sret|initializes)\((?:[^()]|\([^()]*\))*\)) ?"
)


def split(text):
    """Splits at the commas that are outside all brackets."""
    parts, depth = [""], 0
    for c in text:
        depth += (c in "(<[{") - (c in ")>]}")
        parts.append("") if c == "," and not depth else parts.append(parts.pop() + c)
    return [part.strip() for part in parts if part.strip()]


def shape(kind):
    """A type's number of lanes, and the bits in each."""
    m = re.fullmatch(r"<(\d+) x (\w+)>", kind)
    count, kind = (int(m[1]), m[2]) if m else (1, kind)
    return count, int(kind[1:]) if kind[0] == "i" else 64


def size(kind):
    """A type's size in bytes."""
    m = re.fullmatch(r"\[(\d+) x (.*)\]", kind)
    return int(m[1]) * size(m[2]) if m else shape(kind)[0] * shape(kind)[1] // 8


def assembly(text, constraints, arguments):
    """Runs the AVX2 backend's inline assembly."""
    outputs = sum(c[0] == "=" for c in constraints)
    registers = dict(enumerate(arguments, outputs))
    for place, c in enumerate(constraints):
        assert c[0] != "=" or c[1] == "&", "an output may share an input's register"
        if c.isdigit():
            registers[int(c)] = registers[place]
    rules = {
        "vmovapd": lambda d, a: a,
        "vpaddq": lambda d, a, b: binary("add", 64, a, b),
        "vsubpd": lambda d, a, b: binary("fsub", 64, a, b),
        "vfmadd231pd": lambda d, a, b: Double(double(a) * double(b) + double(d)),
    }
    for line in text.split("\\0A"):
        to, *sources = map(int, re.findall(r"\$\{?(\d+)", line))
        registers[to] = list(
            map(rules[line.split()[0]], registers.get(to, [None] * 4), *(registers[n] for n in sources))
        )
    return tuple(registers[n] for n in range(outputs))


def intrinsic(name, args):
    """Runs one of LLVM's intrinsic functions."""
    w = int(m[1]) if (m := re.search(r"i(\d+)$", name)) else 64
    if re.match(r"llvm\.(lifetime|assume|experimental)", name):
        return None
    if name.startswith("llvm.memcpy"):
        (to, at), (source, start) = args[0][0], args[1][0]
        return to.update({at + n: source[start + n] for n in range(args[2][0].value()) if start + n in source})
    if name.startswith("llvm.memset"):
        assert args[1][0].value() == 0
        return args[0][0][0].update({args[0][0][1] + n: number(0) for n in range(0, args[2][0].value(), 8)})
    if "vpmadd52" in name:
        half = (lambda x: x >> 52) if "vpmadd52h" in name else (lambda x: x.low(52))
        return [(z + half(a.low(52) * b.low(52))).wrap(64) for z, a, b in zip(*args, strict=True)]
    if name.startswith("llvm.fshl"):
        return [(a * 2 ** k.value() + (b.low(w) >> w - k.value())).wrap(w) for a, b, k in zip(*args, strict=True)]
    if m := re.match(r"llvm\.u(add|sub)\.with\.overflow", name):
        x = args[0][0].low(w) + args[1][0].low(w) * (1 if m[1] == "add" else -1)
        return [x], [x >> w]
    if name.startswith("llvm.ucmp"):
        return [number(compare("ugt", w, a, b) - compare("ult", w, a, b)) for a, b in zip(*args, strict=True)]
    raise AssertionError(f"it can reach {name}")


def run(name, arguments):
    """Runs a function. A path that can reach a panic is an error."""
    name = ALIASES.get(name, name)
    if name not in FUNCTIONS:
        return intrinsic(name, arguments)
    parameters, blocks = FUNCTIONS[name]
    env, block, before = dict(zip(parameters, arguments, strict=True)), next(iter(blocks)), None

    def get(kind, text=None):
        kind, text = (kind, text.strip()) if text else re.fullmatch(rf"({TYPE}) (.*)", kind).groups()
        if text[0] == "%":
            return env[text]
        if text[0] == "@":
            return [({n * 8: number(x) for n, x in enumerate(CONSTANTS[text])}, 0)]
        if text.startswith("getelementptr"):
            return [(get(split(text[15:-1])[1])[0][0], int(text[:-1].split()[-1]))]
        if text.startswith("splat"):
            return get(text[7:-1]) * shape(kind)[0]
        if text[0] == "<":
            return [get(part)[0] for part in split(text[1:-1])]
        if text in ("poison", "undef"):
            return [None] * shape(kind)[0]
        if kind == "double":
            x = struct.unpack(">d", bytes.fromhex(text[2:]))[0] if text.startswith("0x") else float(text)
            assert x == int(x)
            return [Double(number(int(x)))]
        return [number(int({"zeroinitializer": 0, "true": 1, "false": 0}.get(text, text)))] * shape(kind)[0]

    def truth(x):
        return world.decide(x.low(1) - 1)

    while True:
        phis = {
            to: get(m[1], next(v for v, b in re.findall(r'\[ (.*?), %("[^"]*"|\S+) \]', m[2]) if b == before))
            for to, op, rest in blocks[block]
            if op == "phi" and (m := re.match(rf"({TYPE}) (\[ .*)", rest))
        }
        env.update(phis)
        for to, op, rest in blocks[block]:
            parts, out = split(rest), None
            kind = (re.search(TYPE, parts[0]) or [None])[0] if parts else None
            if op == "phi":
                continue
            elif op == "ret":
                return None if kind == "void" else get(rest)
            elif op == "br":
                before, block = block, parts[0 if len(parts) == 1 else 2 - truth(get(parts[0])[0])][7:]
            elif op == "alloca":
                out = [({}, 0)]
            elif op == "getelementptr":
                ((memory, at),) = get(parts[1])
                assert len(parts) == 3
                out = [(memory, at + size(parts[0]) * get(parts[2])[0].value())]
            elif op in ("load", "store"):
                (memory, at), (count, w) = get(parts[1])[0], shape(kind)
                assert w == 64 and at % 8 == 0
                if op == "load":
                    out = [memory[at + 8 * n] for n in range(count)]
                else:
                    memory.update({at + 8 * n: x for n, x in enumerate(get(parts[0]))})
            elif op in ("zext", "sext", "trunc", "bitcast"):
                value, target = rest.rsplit(" to ", 1)
                w, (count, v), out = shape(kind)[1], shape(target), get(value)
                if op == "bitcast" and v != w:
                    assert v == 1
                    out = [number(out[0].value() >> n & 1) for n in range(count)]
                elif op != "bitcast":
                    out = [
                        x.low(w)
                        if op == "zext"
                        else x.signed(w)
                        if op == "sext"
                        else x.low(v)
                        if world.split_carries
                        else x.wrap(v)
                        for x in out
                    ]
            elif op == "icmp":
                pairs = zip(get(parts[0].split(" ", 1)[1]), get(kind, parts[1]), strict=True)
                out = [
                    number(
                        int(a[1] == b[1]) ^ (rest[:2] == "ne")
                        if kind == "ptr"
                        else int(compare(rest.split()[0], shape(kind)[1], a, b))
                    )
                    for a, b in pairs
                ]
            elif op == "select":
                c, a, b = map(get, parts)
                out = [x if truth(c[n % len(c)]) else y for n, (x, y) in enumerate(zip(a, b, strict=True))]
            elif op == "shufflevector":
                both = get(parts[0]) + get(parts[1])
                out = [n and both[n.value()] for n in get(parts[2])]
            elif op == "insertelement":
                out = list(get(parts[0]))
                (out[get(parts[2])[0].value()],) = get(parts[1])
            elif op == "extractelement":
                out = [get(parts[0])[get(parts[1])[0].value()]]
            elif op == "extractvalue":
                out = get(parts[0])[int(parts[1])]
            elif op == "freeze":
                out = get(rest)
            elif op == "call" and (m := re.search(r'asm [\w ]*"(.*)", "(.*)"\((.*)\)', rest)):
                out = assembly(m[1], m[2].split(","), [get(a) for a in split(m[3])])
            elif op == "call":
                m = re.search(r'@("[^"]*"|[^(]*)\((.*)\)', rest)
                assert m[1] in FUNCTIONS or m[1] in ALIASES or m[1].startswith("llvm."), f"it can reach {m[1]}"
                out = run(m[1], [get(a) for a in split(m[2]) if not a.startswith("metadata")])
            else:
                out = [
                    a and b and binary(op, shape(kind)[1], a, b)
                    for a, b in zip(get(parts[0]), get(kind, parts[1]), strict=True)
                ]
            env[to] = out


def load(text):
    """Reads a module of LLVM IR, whose functions `run` can then call."""
    for name, parameters, body in re.findall(r'^define [^@]*@("[^"]*"|[^(]*)\((.*)\).*\{\n((?:.*\n)*?)\}', text, re.M):
        blocks = {}
        for line in body.splitlines():
            if m := re.match(r'("[^"]*"|[^\s;]+):', line):
                block = blocks[m[1]] = []
            elif line.startswith("  "):
                line = re.sub(NOISE, "", re.sub(r"(, !\S+ !\S+)*$", "", line))
                block.append(re.match(r'\s*(?:(%"[^"]*"|%\S+) = )?(\S+) ?(.*)', line).groups())
        FUNCTIONS[name] = [p.split()[-1] for p in split(parameters)], blocks

    def words(data):
        data = re.sub(
            rb"\\([0-9A-F]{2}|\\)", lambda m: b"\\" if m[1] == b"\\" else bytes.fromhex(m[1].decode()), data.encode()
        )
        return struct.unpack_from(f"<{len(data) // 8}Q", data)

    CONSTANTS.update(
        {name: words(data) for name, data in re.findall(r'^(@\S+) = .* constant \[\d+ x i8\] c"(.*)"', text, re.M)}
    )
    ALIASES.update(dict(re.findall(r"^@(\S+) = .*alias .* @(\S+)$", text, re.M)))
