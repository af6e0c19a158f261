#!/usr/bin/env python3
"""Has a real Prometheus scrape a real cluster, and checks that every query of deploy/grafana.json finds its series."""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlencode

ROOT = Path(__file__).resolve().parent.parent
HOST = f"127.63.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def has_series(target):
    query = target["expr"].replace("$job", "mendlog").replace("$__rate_interval", "1m")
    try:
        with DIRECT.open(f"http://{HOST}:9090/api/v1/query?{urlencode({'query': query})}", timeout=10) as answer:
            series = json.load(answer)["data"]["result"]
    except OSError:
        return False
    return series and all(target["legendFormat"].strip("{}") in it["metric"] for it in series)


with tempfile.TemporaryDirectory() as home, ExitStack() as running:
    targets = [{"targets": [f"{HOST}:{7600 + replica}" for replica in range(3)]}]
    settings = {"scrape_configs": [{"job_name": "mendlog", "scrape_interval": "2s", "static_configs": targets}]}
    Path(home, "prometheus.yml").write_text(json.dumps(settings))
    for command in (
        [os.environ["MENDLOG"], "dev", "--replicas=3", f"--listen={HOST}:7400"],
        [sys.argv[1], "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=error"]
        + [f"--web.listen-address={HOST}:9090"],
    ):
        child = running.enter_context(subprocess.Popen(command, cwd=home, stdout=subprocess.DEVNULL))
        running.callback(child.terminate)

    panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
    empty = [target for panel in panels for target in panel["targets"]]
    deadline = time.monotonic() + 120
    while empty := [target for target in empty if not has_series(target)]:
        if time.monotonic() > deadline:
            sys.exit(f"these queries fail, or find nothing: {empty}")
        time.sleep(1)
    print(f"all {len(panels)} panels have data")
