"""Compares the names of settings, metrics, errors and alerts in the documents with those in the source, both ways."""

import re
from collections.abc import Iterator

from pages import Page, files, find_in, read

Manual = dict[str, Page]

PRODUCT = r"crates/(?!testing/)(?!.*\btests\b).*\.rs"
#: Every file of settings refuses unknown keys, which marks its structures.
SETTINGS = re.compile(r"^#\[serde\([^\n]*deny_unknown_fields.*?\{\n(.*?)^\}", re.M | re.S)
FIELD = re.compile(r"((?:^    #\[.*\n)*)^    (?:pub(?:\(\w+\))? )?(\w+):", re.M)
#: The pages that describe a source file's settings. The first prefix that matches decides.
SETTINGS_PAGES = {
    "crates/edge/": ("docs/providers.md", "docs/mcp.md"),
    "crates/rules/billing/": ("docs/providers.md", "docs/mcp.md"),
    "crates/nodes/mirror/": ("docs/mirror.md",),
    "crates/rules/protocol/src/ledger/terms.rs": ("docs/protocol-ledger.md",),
    "": ("docs/configuration.md",),
}
#: These are read only to be refused with the steps of an upgrade.
REMOVED_SETTINGS = {"count_address", "count_listen", "refund_key_file"}
ERROR_PAGES = ("docs/errors.md", "docs/x402.md", "docs/agents.md", "docs/proxy.md", "docs/mcp.md")
ERROR_SOURCES = r"(crates/edge/\w+|crates/rules/billing|sdk/\w+)/src/(?!.*\btests\b).*\.(rs|py|ts)"
#: What comes before a code wherever an error is made.
BEFORE_CODE = r"StatusCode::\w+,|PaymentError(?:::new)?\(|\bcode:|\brefuse\([A-Z_]+,|RpcError::new\([^,]+,|self\.stop\("
#: Only a metric has this code, since its payer has gone.
NEVER_SENT = {"hung_up"}
#: The pages that give the numbers of the wire's errors.
WIRE_ERRORS = {
    "docs/protocol.md": ("crates/rules/protocol/src/[a-z]+(?<!validator).rs", ("Refusal", "Denied")),
    "docs/protocol-ledger.md": ("crates/rules/protocol/src/ledger/.*", ("Failure", "Rejection", "BadRow")),
    "docs/protocol-validator.md": ("crates/rules/protocol/src/validator.*", ("Refusal", "Denied", "FalseRoot")),
}


def differences(where: str, kind: str, documented: set[str], real: set[str]) -> Iterator[str]:
    yield from (f"{where}: the {kind} {name} is missing" for name in sorted(real - documented))
    yield from (f"{where}: there is no {kind} {name}" for name in sorted(documented - real))


def settings_of(name: str) -> set[str]:
    fields = [field for body in SETTINGS.findall(read(name)) for field in FIELD.findall(body)]
    return {(re.findall(r'rename = "(\w+)"', notes) or [it])[0] for notes, it in fields if "(skip)" not in notes}


def words_in_code(pages: list[Page]) -> set[str]:
    return {word for it in pages for code in it.spans() + it.blocks("toml") for word in words(code)}


def words(code: str) -> list[str]:
    return re.findall(r"\w+", re.sub(r"#.*", "", code))


def settings(manual: Manual) -> Iterator[str]:
    real: dict[tuple[str, ...], set[str]] = {names: set() for names in SETTINGS_PAGES.values()}
    for file in files(PRODUCT):
        its_pages = next(names for prefix, names in SETTINGS_PAGES.items() if file.startswith(prefix))
        real[its_pages] |= settings_of(file) - REMOVED_SETTINGS
    for names, fields in real.items():
        pages = [manual[name] for name in names]
        listed = {word for it in pages for span in it.column(r".*setting|term") for word in words(span)}
        yield from differences(names[0], "setting", listed | (words_in_code(pages) & fields), fields)


def metrics(manual: Manual) -> Iterator[str]:
    sources = [name for name in files(PRODUCT) if "&mut Sheet" in read(name)]
    real = find_in(sources, r'\(\s*"([a-z_]+)",\s*(?:"[A-Z0-9]|help\b)')
    listed = {span.partition("{")[0].removesuffix("_total") for span in manual["docs/monitoring.md"].column("metric")}
    return differences("docs/monitoring.md", "metric", listed, real)


def error_codes(manual: Manual) -> Iterator[str]:
    sources, pages = files(ERROR_SOURCES), [manual[name] for name in ERROR_PAGES]
    made = find_in(sources, rf'(?:{BEFORE_CODE})\s*"([a-z0-9_]+)"')
    for body in find_in(sources, r"(?s)fn code\(&self\) -> &'static str \{(.*?)\n    \}"):
        made.update(re.findall(r'"(\w+)"', body))
    listed = {code for it in pages for code in it.column(r"(data\.)?code|errorReason")}
    real = (made - NEVER_SENT) | (listed & find_in(sources, r'"(\w+)"'))
    return differences("docs/errors.md, or a page that it names", "code", listed | (words_in_code(pages) & real), real)


def variants(sources: str, enum: str) -> list[str]:
    (body,) = find_in(files(sources), rf"(?s)pub enum {enum} \{{(.*?)\n\}}")
    return re.findall(r"^    ([A-Z]\w*)", body, re.M)


def wire_errors(manual: Manual) -> Iterator[str]:
    for name, (sources, enums) in WIRE_ERRORS.items():
        for enum in enums:
            definition = re.findall(rf"^{enum} *=(.*\n(?: .*\n)*)", manual[name].text, re.M)
            listed = set(re.findall(r"\b\d+ [A-Z]\w+", "".join(definition)))
            real = {f"{number} {variant}" for number, variant in enumerate(variants(sources, enum))}
            yield from differences(name, enum, listed, real)
    refusals = set(variants(WIRE_ERRORS["docs/protocol.md"][0], "Refusal"))
    yield from differences("docs/errors.md", "refusal", manual["docs/errors.md"].column("refusal"), refusals)


def runbooks(manual: Manual) -> Iterator[str]:
    alerts = find_in(files(r"deploy/.*alerts\.yml"), r"- alert: (\w+)")
    return differences("docs/runbooks.md", "alert", set(manual["docs/runbooks.md"].headings("###")), alerts)


CHECKS = (settings, metrics, error_codes, wire_errors, runbooks)
