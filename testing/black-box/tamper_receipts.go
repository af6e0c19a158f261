// The mutations that concern receipts and upgrades.

package main

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc/codes"

	"blackbox/api"
)

// misprint returns a mutation of the lines of the last receipt that fits.
func misprint(description string, fits func(*Call) bool, change func(lines []string) []string) mutation {
	return mutation{description, Receipts, func(e *Evidence) {
		rewrite(e.call(GetReceipt, func(c *Call) bool { return c.ok() && fits(c) }), func(r *api.GetReceiptResponse) {
			r.Receipt = strings.Join(change(strings.Split(strings.TrimSuffix(r.Receipt, "\n"), "\n")), "\n") + "\n"
		})
	}}
}

func isSignature(line string) bool { return strings.HasPrefix(line, "— ") }

func receiptEntry(call *Call) *api.Entry { return decode[api.GetReceiptResponse](call.Reply).Entry }

func byPosition(call *Call) bool {
	return call.ok() && decode[api.GetReceiptRequest](call.Request).Position != 0
}

func hasOpening(call *Call) bool {
	return call.Caller == operator && decode[api.GetReceiptRequest](call.Request).WithRequest
}

// changeExtra returns a change of the bytes in a receipt's extra line.
func changeExtra(change func(extra []byte)) func([]string) []string {
	return func(lines []string) []string {
		extra := must(base64.StdEncoding.DecodeString(strings.TrimPrefix(lines[1], "extra ")))
		change(extra)
		lines[1] = "extra " + base64.StdEncoding.EncodeToString(extra)
		return lines
	}
}

func rewriteRequest(call *Call, change func(*api.GetReceiptRequest)) {
	request := decode[api.GetReceiptRequest](call.Request)
	change(request)
	call.Request = encode(request)
}

// refuse returns a mutation that turns the last receipt that fits into an error.
func refuse(description string, code codes.Code, fits func(*Call) bool) mutation {
	return mutation{description, Receipts, func(e *Evidence) {
		call := e.call(GetReceipt, func(c *Call) bool { return c.ok() && !c.Closing && fits(c) })
		call.Code, call.Reply = code, nil
	}}
}

// isLongLogged reports whether a receipt's entry had certainly been shown when the call began.
func isLongLogged(call *Call) bool {
	return time.Duration(call.Sent-int64(receiptEntry(call).Time)) > time.Second
}

// signFork adds a checkpoint with a false root, which new keys of all the replicas have signed. Its size is that of the
// last checkpoint plus some offset.
func (e *Evidence) signFork(offset int64) {
	call := *e.call(GetConsistency, (*Call).ok)
	_, checkpoint, _ := strings.Cut(decode[api.GetConsistencyResponse](call.Reply).Proof, "\n\n")
	var origin string
	var size int64
	must(fmt.Sscan(checkpoint, &origin, &size))
	var signers []note.Signer
	for replica := range NewHistory(e.calls).replicas {
		status := *e.call(GetStatus, func(c *Call) bool { return c.ok() && c.Replica == replica })
		rewrite(&status, func(s *api.GetStatusResponse) {
			secret, public, err := note.GenerateKey(rand.Reader, strings.Split(s.ReceiptKey, "+")[0])
			s.ReceiptKey, signers = must(public, err), append(signers, must(note.NewSigner(secret)))
		})
		e.calls = append(e.calls, &status)
	}
	signed := must(note.Sign(&note.Note{Text: fmt.Sprintf("%s\n%d\n%v\n", origin, size+offset, tlog.Hash{})}, signers...))
	call.Request, call.Reply = nil, encode(&api.GetConsistencyResponse{Proof: "old 0\n\n" + string(signed)})
	e.calls = append(e.calls, &call)
}

// These mutations need a ledger that has receipts.
var receiptMutations = []mutation{
	misprint("a receipt has three signatures", always, func(lines []string) []string {
		return lines[:slices.IndexFunc(lines, isSignature)+3]
	}),
	misprint("one replica signs a receipt twice, in place of a fourth", always, func(lines []string) []string {
		first := slices.IndexFunc(lines, isSignature)
		return append(lines[:first+3], lines[first])
	}),
	misprint("a receipt's proof has a wrong hash", always, func(lines []string) []string {
		lines[3] = tlog.Hash{}.String()
		return lines
	}),
	misprint("a receipt's leaf is changed", always, changeExtra(func(extra []byte) { extra[len(extra)-1]++ })),
	misprint("a receipt's opening has a wrong salt", hasOpening, changeExtra(func(extra []byte) { extra[1]++ })),
	{"the replicas sign an outcome that the log does not have", Receipts, func(e *Evidence) {
		call := e.call(GetReceipt, func(c *Call) bool { return c.ok() && !hasOpening(c) && receiptEntry(c).Outcome == accepted })
		position := shown(call)
		e.calls = slices.DeleteFunc(e.calls, func(c *Call) bool { return c != call && c.Method == GetReceipt && shown(c) == position })
		rewrite(call, func(r *api.GetReceiptResponse) { r.Entry.Outcome = duplicate })
		e.entry(func(entry *api.Entry) bool { return entry.Position == position }).Outcome = duplicate
	}},
	misreport("a receipt's unsigned entry has another time", Receipts, GetReceipt, func(r *api.GetReceiptResponse) bool {
		r.Entry.Time++
		return true
	}),
	{"a receipt is of another entry than was asked for", Receipts, func(e *Evidence) {
		rewriteRequest(e.call(GetReceipt, byPosition), func(r *api.GetReceiptRequest) { r.Position-- })
	}},
	{"a receipt shows a request that was not asked for", Receipts, func(e *Evidence) {
		call := e.call(GetReceipt, func(c *Call) bool { return c.ok() && hasOpening(c) })
		rewriteRequest(call, func(r *api.GetReceiptRequest) { r.WithRequest = false })
	}},
	{"a bank gets the receipt of other banks' payment", Receipts, func(e *Evidence) {
		call := e.call(GetReceipt, func(c *Call) bool { return byPosition(c) && c.Caller == operator && !hasOpening(c) })
		call.Caller = thirdParty - 1
		rewrite(call, func(r *api.GetReceiptResponse) { r.Entry = shownTo(thirdParty, r.Entry) })
	}},
	refuse("a logged entry has no receipt", codes.NotFound, func(c *Call) bool { return byPosition(c) && isLongLogged(c) }),
	refuse("a transfer in the window has no receipt", codes.NotFound, func(c *Call) bool {
		age := time.Duration(c.Done - int64(receiptEntry(c).Time))
		return !byPosition(c) && c.Caller == operator && isLongLogged(c) && age < 3*doubt
	}),
	refuse("a signed entry is said to be older than the tree", codes.FailedPrecondition, byPosition),
	refuse("a release without receipts serves a ledger that has them", codes.Unimplemented, always),
	misreport("a consistency proof has a wrong hash", Receipts, GetConsistency, func(r *api.GetConsistencyResponse) bool {
		lines := strings.Split(r.Proof, "\n")
		hasHash := lines[1] != ""
		lines[1] = tlog.Hash{}.String()
		r.Proof = strings.Join(lines, "\n")
		return hasHash
	}),
	{"the replicas sign two roots for one size of tree", Receipts, func(e *Evidence) { e.signFork(0) }},
	{"the replicas sign a tree that the log does not extend", Receipts, func(e *Evidence) { e.signFork(-1) }},
	misreport("a replica serves at a level that it does not offer", Levels, GetStatus, func(s *api.GetStatusResponse) bool {
		s.OfferedLevel--
		return true
	}),
	misreport("a replica's level rises without a raise", Levels, GetStatus, func(s *api.GetStatusResponse) bool {
		s.Level, s.OfferedLevel = s.Level+1, s.OfferedLevel+1
		return true
	}),
}

func raisesLevel(entry *api.Entry) bool { return entry.GetControl().GetRaiseLevel() != nil }

// changeStatuses changes every status that fits.
func (e *Evidence) changeStatuses(fits func(*Call) bool, change func(*api.GetStatusResponse)) {
	for i, call := range e.calls {
		if call.Method == GetStatus && call.ok() && fits(call) {
			clone := *call
			rewrite(&clone, change)
			e.calls[i] = &clone
		}
	}
}

// These mutations need a record during which the level was raised.
var upgradeMutations = []mutation{
	misreport("a replica stays at the old level after a raise", Levels, GetStatus, func(s *api.GetStatusResponse) bool {
		s.Level--
		return true
	}),
	{"the level is raised although a replica does not offer it", Levels, func(e *Evidence) {
		raised := int64(e.entry(raisesLevel).Time)
		isNear := func(c *Call) bool { return c.Replica == 0 && time.Duration(c.Done-raised).Abs() < probeSlack }
		e.changeStatuses(isNear, func(s *api.GetStatusResponse) { s.Role, s.OfferedLevel = api.Role_ROLE_RECOVERING, 1 })
	}},
	{"receipts begin after the raise", Levels, func(e *Evidence) {
		e.changeStatuses(always, func(s *api.GetStatusResponse) {
			if s.FirstReceiptPosition != 0 {
				s.FirstReceiptPosition++
			}
		})
	}},
}
