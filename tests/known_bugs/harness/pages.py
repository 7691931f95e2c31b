"""Reads the text and the charts of an HTML report."""

import html
import json
import re
from pathlib import Path
from typing import Any


def read_page_text(path: Path) -> str:
    markup = re.sub(r"<(script|style).*?</\1>", "", path.read_text(), flags=re.DOTALL)
    return " ".join(html.unescape(re.sub(r"<[^>]+>", " ", markup)).split())


def read_charts(path: Path) -> dict[str, Any]:
    """Returns each chart's data by its caption."""
    pattern = r"<figcaption>([^<]*)</figcaption>(?:(?!</figure>).)*?<script[^>]*>(.*?)</script>"
    return {caption: json.loads(data) for caption, data in re.findall(pattern, path.read_text(), re.DOTALL)}
