#!/usr/bin/env python3
"""Draws the lines that latency.py prints: plot.py FIGURES.jsonl OUT.png. It needs matplotlib."""

import json
import sys

import matplotlib.pyplot as plt
from matplotlib.ticker import ScalarFormatter

with open(sys.argv[1]) as lines:
    figures = [json.loads(line) for line in lines]
loads = [it for it in figures if it["what"] == "load"]
timelines = [it for it in figures if "timeline" in it]
_, charts = plt.subplots(1 + len(timelines), figsize=(8, 3 + 3 * len(timelines)), layout="constrained")

for percentile in ("p50", "p99"):
    charts[0].plot([it["offered"] / 1000 for it in loads], [it[percentile] for it in loads], "o-", label=percentile)
charts[0].set(title="Against load", xlabel="thousands of single transfers a second")

for chart, run in zip(charts[1:], timelines):
    seconds, p50, p99 = zip(*run["timeline"])
    chart.step(seconds, p50, where="post", label="p50")
    chart.step(seconds, p99, where="post", label="p99")
    for second, event in run["events"].items():
        chart.axvline(float(second), color="grey", linestyle=":")
        chart.text(float(second), 0.97, f"{event} ", ha="right", va="top", transform=chart.get_xaxis_transform())
    chart.set(title=f"Through a {run['what']}, at {run['rate']:,} a second", xlabel="seconds")

for chart in charts:
    chart.set(yscale="log", ylabel="wait, ms", ylim=(1, None))
    chart.yaxis.set_major_formatter(ScalarFormatter())
    chart.grid(alpha=0.3, which="both")
    chart.legend(loc="lower right")
plt.savefig(sys.argv[2], dpi=100)
