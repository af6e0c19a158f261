# `make go-api` runs this. The result is committed, because `go get` generates nothing.
version: v2
inputs:
  - directory: ../../proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: &options
      - module=mendlog.example/mendlog.git/clients/go
      - Mmendlog/v1/ledger.proto=mendlog.example/mendlog.git/clients/go/mendlogv1;mendlogv1
  - local: [go, tool, protoc-gen-go-grpc]
    out: .
    opt: *options
