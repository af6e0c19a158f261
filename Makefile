# `make test` is all that CI runs. Each part of it is a target of its own, and installs what it needs:
# under target/ where it can, and with apt-get otherwise.

export MENDLOG := $(abspath $(or $(CARGO_TARGET_DIR),target))/debug/mendlog

.PHONY: build test evaluation planted-bugs patches fmt clippy proto rust python binary
.NOTPARALLEL:

build:
	cargo build --release --locked

# The quickest first.
test: fmt patches proto clippy rust python

# PAR's evaluation in full, and proof that the tests can fail. docs/evaluation.md tells of both.
evaluation:
	cargo run --release --locked --package mendlog-sim --example evaluation

planted-bugs:
	scripts/planted-bugs.sh

patches:
	scripts/planted-bugs.sh --check

fmt:
	cargo fmt --all --check

proto:
	scripts/lint-proto.sh

clippy:
	cargo clippy --workspace --all-targets --locked -- -D warnings

rust:
	cargo test --workspace --locked --no-fail-fast

python: binary
	scripts/test-python.sh

# Built as the tests build it, so that no dependency is compiled a second time with other features.
binary:
	cargo test --workspace --locked --no-run --quiet
