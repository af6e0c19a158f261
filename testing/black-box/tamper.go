// The tamper command, which shows that the checks can fail. It applies each mutation to a fresh copy of a correct
// record and its log, and requires the named guarantee to be reported broken. The log must fit in memory.

package main

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

// Evidence is a copy of a record and its log. It shares each call and entry with the original until a mutation
// picks it.
type Evidence struct {
	calls   []*Call
	log     []*api.Entry
	faults  Faults
	reports []Report
}

func (e *Evidence) check() *Verdict {
	log := func(yield func([]*api.Entry, error) bool) { yield(e.log, nil) }
	return Check(NewHistory(e.calls), log, Given{clockSlack: usualClockSlack, faults: e.faults, reports: e.reports})
}

// call returns a private copy of the last call that fits, for a mutation to change.
func (e *Evidence) call(method Method, fits func(*Call) bool) *Call {
	for i, call := range slices.Backward(e.calls) {
		if call.Method == method && fits(call) {
			clone := *call
			e.calls[i] = &clone
			return &clone
		}
	}
	panic("the record is too short: it has no fitting " + method)
}

// entry returns a private copy of the last entry that fits, for a mutation to change.
func (e *Evidence) entry(fits func(*api.Entry) bool) *api.Entry {
	for i, entry := range slices.Backward(e.log) {
		if fits(entry) {
			e.log[i] = proto.CloneOf(entry)
			return e.log[i]
		}
	}
	panic("the log is too short: it has no fitting entry")
}

// extend appends a copy of the last entry that fits to the log.
func (e *Evidence) extend(fits func(*api.Entry) bool) *api.Entry {
	entry, last := proto.CloneOf(e.entry(fits)), e.log[len(e.log)-1]
	entry.Position, entry.Time = last.Position+1, last.Time
	e.log = append(e.log, entry)
	return entry
}

// keepWaiting adds a write that waits a minute, while two replicas are down and two others' clocks are wrong.
func (e *Evidence) keepWaiting(fits func(*Call) bool, oneError, otherError int) {
	call := *e.call(CreateTransfers, func(c *Call) bool { return c.ok() && fits(c) })
	call.Name, call.Sent = Name{newID(), 1}, call.Sent+int64(time.Hour)
	call.Done = call.Sent + int64(time.Minute)
	e.calls = append(e.calls, &call)
	e.faults = Faults{{0, "struck", 0, 0}, {0, "struck", 1, 0}, {0, "clock", 2, oneError}, {0, "clock", 3, otherError}}
}

func rewrite[T any, P interface {
	*T
	proto.Message
}](call *Call, change func(P)) {
	reply := decode[T, P](call.Reply)
	change(reply)
	call.Reply = encode(reply)
}

func isPayment(entry *api.Entry) bool { return entry.TransferOrNote() != nil && !isExpiry(entry) }

func endsHold(entry *api.Entry) bool { return isExpiry(entry) && entry.Outcome == accepted }

func inPair(call *Call) bool { return call.ok() && call.Pair != 0 }

// A mutation falsifies the evidence in a way that must break one guarantee.
type mutation struct {
	description string
	breaks      Guarantee
	apply       func(*Evidence)
}

// othersEntry returns the index, in the answer to a bank's look-up, of an entry that another sender sent, or -1.
func othersEntry(call *Call) int {
	entries := decode[api.GetTransfersResponse](call.Reply).Entries
	return slices.IndexFunc(entries, func(entry *api.Entry) bool { return call.Caller != operator && entry.SenderBank != call.Caller })
}

func showsOthers(call *Call) bool { return othersEntry(call) >= 0 }

// These mutations need a record that was made with --bank-certs.
var bankMutations = []mutation{
	{"a bank's ID is taken by another bank's transfer", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.SenderBank != operator && entry.Outcome == accepted }).Outcome = duplicate
	}},
	{"a payee sees the payer's request number", Ordered, func(e *Evidence) {
		call := e.call(GetTransfers, showsOthers)
		rewrite(call, func(r *api.GetTransfersResponse) { r.Entries[othersEntry(call)].RequestNumber = 1 })
	}},
	{"a bank's look-up shows what only the operator may see", Ordered, func(e *Evidence) {
		e.call(GetTransfers, func(c *Call) bool { return c.ok() && c.Caller == operator && itemsOf(c) > pageRead }).Caller = 1
	}},
	{"a payment is hidden from its payee", Ordered, func(e *Evidence) {
		call := e.call(GetTransfers, showsOthers)
		rewrite(call, func(r *api.GetTransfersResponse) {
			r.Entries = slices.Delete(r.Entries, othersEntry(call), othersEntry(call)+1)
		})
	}},
}

func movesHorizon(entry *api.Entry) bool {
	return entry.GetControl().GetMoveHorizon() != nil && entry.Outcome == accepted
}

// These mutations need a log in which history has left the ID window.
var windowMutations = []mutation{
	{"the window is shorter than was promised", Once, func(e *Evidence) {
		entry := e.entry(movesHorizon)
		entry.GetControl().GetMoveHorizon().Time = entry.Time
	}},
	{"the horizon's time leaves a dated payment uncovered", Once, func(e *Evidence) {
		horizon, latest := e.entry(movesHorizon).GetControl().GetMoveHorizon(), uint64(0)
		for _, entry := range e.log[:horizon.Position] {
			if entry.Outcome == accepted {
				latest = max(latest, entry.TransferOrNote().GetCreatedAt())
			}
		}
		if latest == 0 {
			panic("the log is too short: it has no dated payment before the horizon")
		}
		horizon.Time = latest - 1
	}},
	{"history is forgotten before it is archived", Once, func(e *Evidence) {
		e.entry(movesHorizon).GetControl().GetMoveHorizon().Epochs += 1_000_000
	}},
	{"a dated payment is paid again after the window", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool {
			return entry.Outcome == tooOld && entry.TransferOrNote().CreatedAt < entry.Time
		}).Outcome = accepted
	}},
	{"a forgotten ID is called unused", Ordered, func(e *Evidence) {
		lists := func(c *Call) bool { return len(decode[api.GetTransfersResponse](c.Reply).NotInWindow) > 0 }
		rewrite(e.call(GetTransfers, lists), func(r *api.GetTransfersResponse) { r.NotInWindow = nil })
	}},
}

var mutations = []mutation{
	{"the log loses its end", Durable, func(e *Evidence) { e.log = e.log[:len(e.log)-1] }},
	{"the log has a gap", Durable, func(e *Evidence) { e.log = slices.Delete(e.log, 9, 10) }},
	{"an acknowledged transfer gives way to a blank", Durable, func(e *Evidence) { e.entry(isPayment).Operation = nil }},
	{"a reference changes", Durable, func(e *Evidence) { e.entry(isPayment).TransferOrNote().Reference = "rot" }},
	{"an entry appears that nobody sent", Durable, func(e *Evidence) { e.extend(isPayment).RequestNumber += 1e9 }},
	{"a feed shows another entry", Durable, func(e *Evidence) {
		e.call(ReadLog, func(c *Call) bool { return c.Excerpt.Count > 0 }).Excerpt.Sum++
	}},
	{"a request runs twice", Once, func(e *Evidence) {
		last := nameOf(e.entry(isPayment))
		e.extend(func(entry *api.Entry) bool { return isPayment(entry) && nameOf(entry) != last })
	}},
	{"a retry gets another answer", Once, func(e *Evidence) {
		retry := *e.call(CreateTransfers, (*Call).ok)
		retry.Done++
		rewrite(&retry, func(r *api.WriteResponse) { r.FirstPosition-- })
		e.calls = append(e.calls, &retry)
	}},
	{"a used number takes other contents", Once, func(e *Evidence) {
		e.call(CreateTransfers, func(c *Call) bool { return c.Conflict }).Code = codes.OK
	}},
	{"a skipped number is refused, though it ran", Once, func(e *Evidence) {
		e.call(CreateTransfers, func(c *Call) bool { return c.Skipped && c.ok() }).Code = codes.AlreadyExists
	}},
	{"a read is stale", Ordered, func(e *Evidence) {
		call := e.call(GetAccounts, inPair)
		call.Sent, call.Done = call.Sent+int64(time.Hour), call.Done+int64(time.Hour)
	}},
	{"a write lands before what had been shown", Ordered, func(e *Evidence) {
		call := e.call(CreateAccounts, (*Call).ok)
		name := call.Name
		e.calls = slices.DeleteFunc(e.calls, func(c *Call) bool { return c.Name == name && c != call })
		call.Sent, call.Done = call.Sent+int64(time.Hour), call.Done+int64(time.Hour)
	}},
	{"a balance is a penny out", Ordered, func(e *Evidence) {
		rewrite(e.call(GetAccounts, (*Call).ok), func(r *api.GetAccountsResponse) { r.Accounts[0].Balance++ })
	}},
	{"a look-up misses a transfer", Ordered, func(e *Evidence) {
		findsAny := func(c *Call) bool { return len(decode[api.GetTransfersResponse](c.Reply).Entries) > 0 }
		rewrite(e.call(GetTransfers, findsAny), func(r *api.GetTransfersResponse) { r.Entries = r.Entries[1:] })
	}},
	{"a large look-up swaps two transfers", Ordered, func(e *Evidence) {
		call := e.call(GetTransfers, func(c *Call) bool { return c.ok() && itemsOf(c) > pageRead })
		rewrite(call, func(r *api.GetTransfersResponse) {
			other := slices.IndexFunc(r.Entries, func(entry *api.Entry) bool { return entry.Position != r.Entries[0].Position })
			r.Entries[0], r.Entries[other] = r.Entries[other], r.Entries[0]
		})
	}},
	{"a statement skips a line", Ordered, func(e *Evidence) {
		hasLines := func(c *Call) bool { return len(decode[api.GetStatementResponse](c.Reply).Entries) > 0 }
		rewrite(e.call(GetStatement, hasLines), func(r *api.GetStatementResponse) { r.Entries = r.Entries[1:] })
	}},
	{"a pair shows what no order explains", Linearizable, func(e *Evidence) {
		rewrite(e.call(GetAccounts, inPair), func(r *api.GetAccountsResponse) { r.Accounts[0].Balance = pairLimit + 1 })
	}},
	{"an overdraft is let through", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.Outcome == api.Outcome_OUTCOME_INSUFFICIENT_FUNDS }).Outcome = accepted
	}},
	{"time runs backward", Rules, func(e *Evidence) { e.entry(isPayment).Time = 1 }},
	{"a hold expires early", Expiry, func(e *Evidence) { e.entry(endsHold).Time -= uint64(longestHold * time.Second) }},
	{"a hold expires early in real time alone", Expiry, func(e *Evidence) {
		expiry := e.entry(endsHold)
		name := nameOf(e.entry(func(entry *api.Entry) bool {
			t := entry.TransferOrNote()
			return entry.Position < expiry.Position && entry.Outcome == accepted && t.GetTimeoutSeconds() > 0 && holdName(t) == holdName(expiry.TransferOrNote())
		}))
		for i, call := range e.calls {
			if call.Name == name {
				later := *call
				later.Sent += int64(time.Minute)
				e.calls[i] = &later
			}
		}
	}},
	{"the log's time runs ahead", Expiry, func(e *Evidence) { e.entry(func(*api.Entry) bool { return true }).Time += uint64(2 * doubt) }},
	{"a hold expires twice", Expiry, func(e *Evidence) { e.extend(endsHold).Outcome = api.Outcome_OUTCOME_HOLD_NOT_OPEN }},
	{"a hold never expires", Expiry, func(e *Evidence) {
		// Pick an older expiry. A hold from the last few seconds has not had time to become overdue.
		late := e.log[len(e.log)-1].Time - uint64(expiryGrace)
		e.entry(func(entry *api.Entry) bool { return endsHold(entry) && entry.Time < late }).Operation = nil
	}},
	{"one state differs", Convergent, func(e *Evidence) {
		rewrite(e.call(GetStateHash, (*Call).ok), func(r *api.GetStateHashResponse) { r.Hash += "0" })
	}},
	{"damage outlasts a scrub", Convergent, func(e *Evidence) {
		rewrite(e.call(Scrub, (*Call).ok), func(r *api.ScrubResponse) { r.DamagedBlocks = 1 })
	}},
	{"a gap is never filled", Convergent, func(e *Evidence) {
		rewrite(e.call(GetStatus, (*Call).ok), func(r *api.GetStatusResponse) { r.MissingBlocks = 1 })
	}},
	{"an error has a code that is not listed", Answered, func(e *Evidence) { e.call(GetAccounts, inPair).Code = codes.Internal }},
	{"a call hangs", Answered, func(e *Evidence) { e.call(GetAccounts, inPair).Sent -= int64(time.Hour) }},
	{"a write is never answered", Answered, func(e *Evidence) {
		e.calls = append(e.calls, &Call{Method: CreateTransfers, Name: Name{newID(), 1}, Code: codes.Unavailable})
	}},
	{"four that doubt the time serve nothing", Serving, func(e *Evidence) { e.keepWaiting(inPair, 60, 60) }},
	{"four that know the time serve no holds", Serving, func(e *Evidence) {
		// The copies below have no transfers, so their answer must not explain any.
		e.keepWaiting(func(c *Call) bool { return placesHold(c) && len(decode[api.WriteResponse](c.Reply).Repeats) == 0 }, 60, -60)
		for range 11 {
			payment := *e.calls[len(e.calls)-1]
			payment.Name, payment.Request, payment.Done = Name{newID(), 1}, nil, payment.Done-int64(5*time.Second)
			e.calls = append(e.calls, &payment)
		}
	}},
}

func tamperCommand(flags *flag.FlagSet) func() error {
	path, dial := commonFlags(flags)
	return func() error {
		cluster, err := dial()
		if err != nil {
			return err
		}
		var truth Evidence
		if truth.calls, err = ReadRecord(*path); err != nil {
			return err
		}
		for entries, err := range cluster.Log(0, NewHistory(truth.calls).End()) {
			if err != nil {
				return err
			}
			truth.log = append(truth.log, entries...)
		}
		if len(truth.check().broken) > 0 {
			return errors.New("the record already breaks a guarantee; run check on it")
		}
		return truth.checkMutations()
	}
}

func (e *Evidence) checkMutations() error {
	var all sync.WaitGroup
	mutations := slices.Concat(mutations, enquiryMutations, serviceMutations)
	hasControls := slices.ContainsFunc(e.calls, func(call *Call) bool { return call.Method == ApplyControls })
	if hasControls {
		mutations = slices.Concat(mutations, controlMutations, capMutations)
	}
	if slices.ContainsFunc(e.calls, func(call *Call) bool { return call.Caller != operator }) {
		mutations = slices.Concat(mutations, bankMutations)
		if hasControls {
			mutations = slices.Concat(mutations, memberMutations)
		}
	}
	if slices.ContainsFunc(e.log, movesHorizon) {
		mutations = slices.Concat(mutations, windowMutations, lapseMutations)
	}
	if slices.ContainsFunc(e.calls, func(call *Call) bool { return call.Method == GetReceipt && call.ok() }) {
		mutations = slices.Concat(mutations, receiptMutations)
	}
	if slices.ContainsFunc(e.log, recordsStore) {
		mutations = slices.Concat(mutations, finalityMutations)
	}
	if slices.ContainsFunc(e.log, signsOff) {
		mutations = slices.Concat(mutations, firmMutations)
	}
	if slices.ContainsFunc(e.log, funds) {
		mutations = slices.Concat(mutations, fundingMutations)
	}
	if hasControls && slices.ContainsFunc(e.log, sweeps) {
		mutations = slices.Concat(mutations, sweepMutations, settlementMutations, searchMutations)
		if slices.ContainsFunc(e.log, denies) {
			mutations = append(mutations, recoveryByBank)
		}
	}
	if slices.ContainsFunc(e.log, hasAttachment) {
		mutations = slices.Concat(mutations, messageMutations)
	}
	if slices.ContainsFunc(e.log, denies) {
		mutations = slices.Concat(mutations, denialMutations, []mutation{leakedAttachment})
	}
	if slices.ContainsFunc(e.log, raisesLevel) {
		mutations = slices.Concat(mutations, upgradeMutations)
	}
	missed, turns := make([]error, len(mutations)), make(chan struct{}, runtime.NumCPU())
	for i, mutation := range mutations {
		turns <- struct{}{}
		all.Go(func() {
			defer func() {
				if lack := recover(); lack != nil {
					missed[i] = fmt.Errorf("cannot try %q: %v", mutation.description, lack)
				}
				<-turns
			}()
			evidence := Evidence{calls: slices.Clone(e.calls), log: slices.Clone(e.log)}
			if mutation.apply(&evidence); evidence.check().broken[mutation.breaks] == 0 {
				missed[i] = fmt.Errorf("%q holds although %s", mutation.breaks, mutation.description)
			} else {
				fmt.Printf("caught by %-12s  %s\n", mutation.breaks, mutation.description)
			}
		})
	}
	all.Wait()
	return errors.Join(missed...)
}
