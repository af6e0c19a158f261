# After a change to the API, run `make go-api`.
version: v2
inputs:
  - directory: ../../proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: [module=blackbox, "Mmendlog/v1/ledger.proto=blackbox/api;api"]
