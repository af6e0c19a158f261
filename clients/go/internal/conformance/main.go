// The Go client's runner for the shared list of cases. See clients/conformance/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"strconv"
	"time"

	"mendlog.example/mendlog.git/clients/go/mendlog"
	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

var ctx = context.Background()

var errorKinds = map[error]string{
	mendlog.ErrInvalid: "invalid", mendlog.ErrDenied: "denied", mendlog.ErrNotFound: "not_found",
	mendlog.ErrPrecondition: "precondition", mendlog.ErrUnavailable: "unavailable", mendlog.ErrStaleCursor: "stale_cursor",
	mendlog.ErrIDConflict: "id_conflict", mendlog.ErrTooOld: "too_old", mendlog.ErrNotVerified: "not_verified",
}

// must panics with an error, which `answer` reports if it is the client's.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func number(value any) uint64 {
	return must(strconv.ParseUint(string(value.(json.Number)), 10, 64))
}

func list(value any) []any {
	items, _ := value.([]any)
	return items
}

type runner struct {
	clients    map[string]*mendlog.Client
	nextPage   func() (*api.ReadLogResponse, error, bool)
	stopFeed   func()
	unread     []*api.Entry
	unresolved *mendlog.UnknownError
	proposals  []*api.Proposal
}

// answer runs a call, and describes its failure if it has one.
func answer(call func() any, onUnknown func(*mendlog.UnknownError)) (result any) {
	defer func() {
		failure := recover()
		if failure == nil {
			return
		}
		err, _ := failure.(error)
		if refusal, ok := errors.AsType[*mendlog.RefusedError](err); ok {
			result = object{
				"error": "refused", "outcome": outcomeName(refusal.Outcome), "position": refusal.Position,
				"why_not_open": refusal.WhyNotOpen, "hold_may_be_open": refusal.HoldMayBeOpen,
			}
			return
		}
		if unknown, ok := errors.AsType[*mendlog.UnknownError](err); ok {
			onUnknown(unknown)
			result = object{"error": "unknown", "message": err.Error()}
			return
		}
		for kind, name := range errorKinds {
			if errors.Is(err, kind) {
				result = object{"error": name, "message": err.Error()}
				return
			}
		}
		panic(failure)
	}()
	return call()
}

func (r *runner) call(name, call string, with any) any {
	client := r.clients[name]
	given, _ := with.(object)
	switch call {
	case "connect":
		r.clients[name] = must(mendlog.NewClient(mendlog.Config{
			Addresses: mapped(list(given["addresses"]), func(address any) string { return address.(string) }),
			TLS:       must(mendlog.LoadTLS(given["ca"].(string), given["cert"].(string), given["key"].(string))),
			Deadline:  time.Duration(must(given["deadline"].(json.Number).Float64()) * float64(time.Second)),
			InOrder:   true,
		}))
	case "in_incarnation":
		r.clients[name] = client.InIncarnation(number(with))
	case "close_all":
		if r.stopFeed != nil {
			r.stopFeed()
		}
		for _, client := range r.clients {
			client.Close()
		}
		clear(r.clients)
	case "verify":
		return verify(given)
	case "follow":
		given["follow"] = true
		r.unread = nil
		r.nextPage, r.stopFeed = iter.Pull2(client.Feed(ctx, feedRequest(given)))
	case "take":
		count := int(number(with))
		for len(r.unread) < count {
			page, err, _ := r.nextPage()
			r.unread = append(r.unread, must(page, err).Entries...)
		}
		taken := r.unread[:count]
		r.unread = r.unread[count:]
		return listToJSON(taken)
	case "proposals":
		listed := must(client.Ledger.ListProposals(ctx, &api.ListProposalsRequest{}))
		r.proposals = listed.Proposals
		return toJSON(listed)
	case "approve":
		return receipts(client.Approve(ctx, r.proposals[number(with)]))
	case "resolve":
		return receipts(client.Resolve(ctx, r.unresolved))
	default:
		return callLedger(client, call, with)
	}
	return object{}
}

func verify(given object) any {
	keys := must(mendlog.ParseReceiptKeys(given["keys"].(string)))
	for _, proof := range list(given["member_keys"]) {
		keys = must(keys.WithMemberKey(proof.(string)))
	}
	if proof, ok := given["proof"].(string); ok {
		var trusted *string
		if text, ok := given["trusted"].(string); ok {
			trusted = &text
		}
		return checkpointToJSON(must(keys.VerifyConsistency(trusted, proof)))
	}
	check := keys.VerifyEntry
	if given["payment"] != nil {
		check = keys.VerifyReceipt
	}
	verified := must(check(given["receipt"].(string)))
	return object{"entry": toJSON(verified.Entry), "checkpoint": checkpointToJSON(verified.Checkpoint)}
}

func main() {
	r := runner{clients: map[string]*mendlog.Client{}}
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	input.UseNumber()
	for {
		var request struct {
			Client, Call string
			With         any
		}
		if err := input.Decode(&request); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			panic(err)
		}
		result := answer(
			func() any { return r.call(request.Client, request.Call, request.With) },
			func(unknown *mendlog.UnknownError) { r.unresolved = unknown },
		)
		if err := output.Encode(result); err != nil {
			panic(err)
		}
	}
}
