#!/usr/bin/env python3
"""Draws freshness and memory per edge at several graph sizes as SVG.

    benchmarks/plot_scale.py --output scale.svg '2 billion=0.70,1.9,23' '5 billion=0.99,22,22'

Each argument has a size's label, its freshness p50 and p99 in seconds, and its resident bytes per
edge and copy. A label without values is drawn as not run.
"""

import argparse
from pathlib import Path

from freshness_chart import CURVE_COLORS, TARGET_COLOR, render_text

PANELS = [
    ("Freshness p50, s", CURVE_COLORS["p50"]),
    ("Freshness p99, s", CURVE_COLORS["p99"]),
    ("Resident bytes per edge and copy", TARGET_COLOR),
]
PANEL_WIDTH, HEIGHT, BAR_WIDTH, MAX_BAR_HEIGHT, BASELINE = 320, 240, 50, 140, 205


def parse_size(text: str) -> tuple[str, list[float]]:
    label, _, values = text.partition("=")
    numbers = [float(value) for value in values.split(",") if value]
    if len(numbers) not in (0, len(PANELS)):
        raise ValueError(f"expected {len(PANELS)} values in {text!r}")
    return label, numbers


def render_panel(index: int, sizes: list[tuple[str, list[float]]]) -> list[str]:
    (title, color), left = PANELS[index], index * PANEL_WIDTH
    greatest_value = max((values[index] for _, values in sizes if values), default=0) or 1
    elements = [render_text(left + PANEL_WIDTH / 2, 24, title, "middle")]
    for position, (label, values) in enumerate(sizes):
        x = left + PANEL_WIDTH * (position + 1) / (len(sizes) + 1)
        height = MAX_BAR_HEIGHT * values[index] / greatest_value if values else 0
        caption = f"{values[index]:g}" if values else "not run"
        elements += [
            f'<rect x="{x - BAR_WIDTH / 2:.1f}" y="{BASELINE - height:.1f}" width="{BAR_WIDTH}"'
            f' height="{height:.1f}" fill="{color}"/>',
            render_text(x, BASELINE - height - 6, caption, "middle"),
            render_text(x, BASELINE + 20, label, "middle"),
        ]
    return elements


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", type=parse_size, metavar="LABEL=P50,P99,BYTES")
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    width = len(PANELS) * PANEL_WIDTH
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {HEIGHT}"'
        ' font-family="sans-serif" font-size="14">',
        f'<rect width="{width}" height="{HEIGHT}" fill="white"/>',
    ]
    for index in range(len(PANELS)):
        elements += render_panel(index, options.sizes)
    options.output.write_text("\n".join([*elements, "</svg>\n"]))


if __name__ == "__main__":
    main()
