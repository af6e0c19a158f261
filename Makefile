# `make test` is all that CI runs. Each part of it is a target of its own, and installs what it needs:
# under target/ where it can, and with apt-get otherwise.

export MENDLOG := $(abspath $(or $(CARGO_TARGET_DIR),target))/debug/mendlog

# Most of a first run is compiling, and these save about a quarter of that. A plain `cargo test` goes without them.
export CARGO_INCREMENTAL ?= 0
export CARGO_PROFILE_DEV_DEBUG ?= false
export CARGO_PROFILE_DEV_CODEGEN_UNITS ?= 1

.PHONY: build test attacks evaluation flow-control planted-bugs patches fmt clippy proto rust python alerts console binary
.NOTPARALLEL:

build:
	cargo build --release --locked

# The quickest first.
test: fmt patches proto alerts clippy rust python console

# PAR's evaluation in full, and proof that the tests can fail. docs/design/testing.md tells of both.
evaluation:
	cargo run --release --locked --package mendlog-sim --example evaluation

# Hostile banks and strangers against six replicas. docs/security.md tells of it.
attacks:
	cargo test --release --locked --package mendlog --test cli attacks::benchmark -- --ignored --nocapture --test-threads 1

# Rates, fairness and drain times in virtual time, for fifty drawn mixes and machines.
flow-control:
	cargo run --release --locked --package mendlog-sim --example flow_control

planted-bugs:
	scripts/planted-bugs.sh

patches:
	scripts/planted-bugs.sh --check

fmt:
	cargo fmt --all --check

proto:
	scripts/need.sh npm
	scripts/lint-proto.sh

clippy:
	cargo clippy --workspace --all-targets --locked -- -D warnings

rust:
	scripts/need.sh curl openssl
	cargo test --workspace --locked --no-fail-fast

python: binary
	python3 -c "import ensurepip" 2>/dev/null || scripts/need.sh python3-venv
	scripts/test-python.sh

alerts:
	scripts/test-alerts.sh

console: binary
	scripts/test-console.sh

# Built as the tests build it, so that no dependency is compiled a second time with other features.
binary:
	cargo test --workspace --locked --no-run --quiet
