"""Each check must find a mistake that is put in on purpose."""

import unittest

import citations
import commands
import references
from main import manual
from pages import Page


class PlantedMistakes(unittest.TestCase):
    def test_a_wrong_citation_or_command_is_found_and_a_right_one_is_not(self) -> None:
        for check, text, right, wrong in [
            (citations.broken_links, "[a]({}.md)", "errors", "nowhere"),
            (citations.broken_links, "[`a`](operations.md#{})", "a-lost-majority", "a-lost-minority"),
            (citations.missing_tests, "`test_every_alert_fires_in_{}_case`", "some", "no"),
            (citations.missing_tests, "`test_{}.py`", "alerts", "nothing"),
            (citations.missing_tests, "`tests/docs/{}`", "run", "walk"),
            (commands.wrong_commands, "`meterline hub {}`", "freeze", "melt"),
            (commands.wrong_commands, "`meterline --network n.toml {}`", "status", "state"),
            (commands.wrong_commands, "```sh\nA=$(meterline keys {} k)\n```", "show", "hide"),
            (commands.wrong_commands, '```sh\nls | meterline transfer "$(cat a)" \\\n  --{} b\n```', "to", "from"),
        ]:
            with self.subTest(text):
                self.assertEqual(list(check(Page("docs/new.md", text.format(right)))), [])
                self.assertEqual(len(list(check(Page("docs/new.md", text.format(wrong))))), 1)

    def test_a_wrong_name_in_a_reference_is_both_missing_and_unknown(self) -> None:
        for check, name, right, wrong in [
            (references.settings, "docs/configuration.md", "heartbeat_ms", "pulse_ms"),
            (references.metrics, "docs/monitoring.md", "hub_pair_limit", "hub_most_pairs"),
            (references.error_codes, "docs/errors.md", "ambiguous_path", "unclear_path"),
            (references.wire_errors, "docs/protocol.md", "9 OverLimit", "19 OverLimit"),
            (references.runbooks, "docs/runbooks.md", "HubSlow", "HubTired"),
        ]:
            with self.subTest(right):
                pages = manual()
                before = set(check(pages))
                pages[name] = Page(name, pages[name].text.replace(right, wrong))
                missing, unknown = (it for it in check(pages) if it not in before)
                self.assertTrue(missing.endswith(f" {right} is missing"), missing)
                self.assertTrue(unknown.endswith(f" {wrong}"), unknown)
