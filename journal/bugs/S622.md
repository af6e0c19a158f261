# S622: `resolve` stayed unknown for ever after a restore

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** A write's answer was lost, and a restore gave the write up. `resolve` met the fence each time, even on a client from `in_incarnation`.

**Cause.** It sent the stored request, with the incarnation that this had named.

**Fix.** It names its own client's incarnation. Go and Python set that in the same request. Java and Rust send the caller's own transfers in a new one, because the old one may have other callers' transfers, for which this caller cannot vouch.

**Tests.** `test_a_write_is_resolved_in_its_clients_incarnation`, one of the same name in Go, and those of [S621](S621.md).
