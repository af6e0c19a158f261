"""Generates the messages while the wheel is built, so that they cannot drift from the proto."""

import tempfile
from pathlib import Path

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateMessages(BuildHookInterface):
    def initialize(self, version, build_data):
        # A source distribution carries its own copy of the proto.
        root = Path(self.root)
        proto = root / "proto" if (root / "proto").is_dir() else root.parent.parent / "proto"
        self.scratch = tempfile.TemporaryDirectory()
        out = self.scratch.name
        if protoc.main(
            ["protoc", f"-I{proto}", f"--python_out={out}", f"--pyi_out={out}", "mendlog/v1/ledger.proto"]
        ):
            raise RuntimeError(f"cannot compile the proto under {proto}")
        Path(out, "mendlog/v1/__init__.py").touch()
        build_data["force_include"][f"{out}/mendlog/v1"] = "mendlog/v1"

    def finalize(self, version, build_data, artifact_path):
        self.scratch.cleanup()
