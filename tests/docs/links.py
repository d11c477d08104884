"""Follows every link in the manual as it is installed, and in the manual and journal of the checkout."""
import os
import re
import subprocess
import tempfile
import unittest
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

CHECKOUT = Path(__file__).resolve().parents[2]


@cache
def tokens(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text())


def anchors(page: Path) -> Iterator[str]:
    """The headings' names as GitHub makes them, with a number after each repeat."""
    seen: Counter[str] = Counter()
    for opening, heading in zip(tokens(page), tokens(page)[1:]):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children or [])
            name = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            yield f"{name}-{seen[name]}" if seen[name] else name
            seen[name] += 1


def links(page: Path) -> Iterator[tuple[str, Path, str]]:
    """Each link that stays in the project: as it is written, the file that it names, and its anchor."""
    for block in tokens(page):
        for part in block.children or []:
            link = str(part.attrs.get("href") or part.attrs.get("src") or "")
            url = urlsplit(link)
            if link and not url.scheme:
                target = page.parent / unquote(url.path) if url.path else page
                yield link, target.resolve(), unquote(url.fragment)


def dead_links(root: Path, pages: str = "**/*.md") -> list[str]:
    return [
        f"{page.relative_to(root)}: {link}"
        for page in sorted(root.glob(pages))
        for link, target, anchor in links(page)
        if not (target.is_relative_to(root) and target.exists()) or (anchor and anchor not in anchors(target))
    ]


class Links(unittest.TestCase):
    maxDiff = None

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()

    def install(self) -> Path:
        command = [os.environ["CMAKE"], "--install", os.environ["BUILD"], "--component", "manual"]
        subprocess.run([*command, "--prefix", self.folder], check=True, stdout=subprocess.DEVNULL)
        return self.folder / "share/fabric"

    def assert_listed(self, index: Path, wanted: list[Path]) -> None:
        self.assertTrue(wanted)
        listed = {index} | {target for _, target, _ in links(index)}
        self.assertEqual([path.name for path in sorted(wanted) if path not in listed], [])

    def test_no_link_is_dead(self) -> None:
        root = self.install()
        self.assertTrue((root / "docs/operating.md").exists())
        self.assertEqual(dead_links(root), [])

    def test_no_link_is_dead_in_the_checkout(self) -> None:
        for pages in ("*.md", "docs/**/*.md", "journal/**/*.md", "experiments/**/*.md"):
            with self.subTest(pages):
                self.assertEqual(dead_links(CHECKOUT, pages), [])

    def test_the_journal_is_named_and_not_installed(self) -> None:
        root = self.install()
        self.assertFalse((root / "journal").exists())
        self.assertFalse((root / "experiments").exists())
        self.assertIn("(`journal/README.md` in the source)", (root / "README.md").read_text())

    def test_the_journal_lists_every_page_and_experiment(self) -> None:
        wanted = [*CHECKOUT.glob("journal/*.md"), *CHECKOUT.glob("experiments/*")]
        self.assert_listed(CHECKOUT / "journal/README.md", wanted)

    def test_dead_links_are_found(self) -> None:
        (self.folder / "a.md").write_text("# `a`, b\n\n# a b\n\n```\n# code\n[x](code.md)\n```\n")
        (self.folder / "b.md").write_text(
            "[x](a.md#a-b) [x](a.md#a-b-1) [x](https://example.org/c.md)\n\n"
            "| x |\n|---|\n| [x](c.md) ![x](c.png) [x](a.md#code) [x](#a-b) [x](..) |\n"
        )
        dead = ["c.md", "c.png", "a.md#code", "#a-b", ".."]
        self.assertEqual(dead_links(self.folder), [f"b.md: {link}" for link in dead])


if __name__ == "__main__":
    unittest.main()
