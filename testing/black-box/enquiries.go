// The expected answers to enquiries: holds, lists, positions, cycles, limits, returnable payments and banks' feeds.

package main

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sort"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

// noteEnquiries prepares for the replay. It learns the seals, and which holds' fates must be kept.
func (r *Replay) noteEnquiries() {
	for _, read := range r.reads {
		switch read.Method {
		case GetHolds:
			for _, position := range decode[api.GetHoldsRequest](read.Request).Positions {
				r.askedHolds[position] = nil
			}
		case GetReturnable:
			original := decode[api.GetReturnableResponse](read.Reply).Original
			name := SealName{original.GetPosition(), idOf(original.GetId())}
			if _, isKnown := r.model.scheme.seals[name]; !isKnown {
				r.model.scheme.seals[name] = original.GetSeal()
			}
		}
	}
}

var stateAfter = map[api.TransferKind]api.HoldState{
	api.TransferKind_TRANSFER_KIND_POST:   api.HoldState_HOLD_STATE_POSTED,
	api.TransferKind_TRANSFER_KIND_VOID:   api.HoldState_HOLD_STATE_VOIDED,
	api.TransferKind_TRANSFER_KIND_EXPIRE: api.HoldState_HOLD_STATE_EXPIRED,
}

// followHold notes an accepted transfer, if it places or closes a hold that some read asks about.
func (r *Replay) followHold(entry *api.Entry) {
	t := entry.TransferOrNote()
	if _, isAsked := r.askedHolds[entry.Position]; isAsked && t.TimeoutSeconds > 0 {
		r.askedHolds[entry.Position] = openHold(entry)
		r.askedHolds[entry.Position].Reference = proto.String(t.Reference)
		r.askedOpenHolds[holdName(t)] = r.askedHolds[entry.Position]
	} else if t.HoldId != "" {
		if hold := r.askedOpenHolds[holdName(t)]; hold != nil {
			hold.State, hold.ClosedBy = stateAfter[t.Kind], entry
			delete(r.askedOpenHolds, holdName(t))
		}
	}
}

func openHold(entry *api.Entry) *api.Hold {
	t := entry.TransferOrNote()
	return &api.Hold{
		Position: entry.Position, Id: t.Id, SenderBank: entry.SenderBank, DebitAccount: t.DebitAccount, CreditAccount: t.CreditAccount,
		Amount: t.Amount, Deadline: deadlineOf(entry), Firm: t.Firm, State: api.HoldState_HOLD_STATE_OPEN,
	}
}

// isTrueEnquiry compares an enquiry's answer with the model.
func (r *Replay) isTrueEnquiry(read Read) bool {
	var want proto.Message
	switch read.Method {
	case GetHolds:
		want = r.holds(read.Caller, decode[api.GetHoldsRequest](read.Request))
	case ListOpenHolds:
		want = r.openHolds(read.Caller, decode[api.ListOpenHoldsRequest](read.Request))
	case ListAccounts:
		want = r.accounts(read.Caller, decode[api.ListAccountsRequest](read.Request))
	case GetLogPosition:
		want = &api.GetLogPositionResponse{Position: r.position, PositionAtTime: r.positionAt(decode[api.GetLogPositionRequest](read.Request).Time)}
	case GetLimits:
		limits := r.limitsOf(cmp.Or(read.Caller, decode[api.GetLimitsRequest](read.Request).GetBank()))
		// Until the raise, a replica of the previous release may answer, which lacks the last limits.
		bank, got := limits.Banks[0], decode[api.GetLimitsResponse](read.Reply).Banks
		if len(got) == 1 && len(got[0].Limits) < len(bank.Limits) && r.mayBePrevious(read.Call) {
			bank.Limits = bank.Limits[:api.Limit_LIMIT_ID_WITH_DATE]
		}
		want = limits
	case GetPositions:
		want = r.positions(cmp.Or(read.Caller, decode[api.GetPositionsRequest](read.Request).GetBank()))
	case GetCycle:
		want = r.cycle(read.Caller, decode[api.GetCycleRequest](read.Request))
	case GetReturnable:
		want = r.returnable(read.Caller, decode[api.GetReturnableRequest](read.Request))
	}
	r.Count("enquiries compared: "+string(read.Method), 1)
	got := want.ProtoReflect().Type().New().Interface()
	must(got, proto.Unmarshal(read.Reply, got))
	if reply, isReturnable := got.(*api.GetReturnableResponse); isReturnable && read.Caller != operator && r.mayBePrevious(read.Call) {
		for _, entry := range reply.Returns {
			if entry.SenderBank != read.Caller {
				clearTerms(entry) // the previous release shows them
			}
		}
	}
	return proto.Equal(want, got)
}

// isParty reports whether a caller is the operator, or owns one of two accounts.
func (r *Replay) isParty(caller uint32, debit, credit uint64) bool {
	return caller == operator || slices.Contains(r.model.Parties(&api.Transfer{DebitAccount: debit, CreditAccount: credit}), caller)
}

func (r *Replay) holds(caller uint32, request *api.GetHoldsRequest) *api.GetHoldsResponse {
	want := &api.GetHoldsResponse{Position: r.position}
	for _, position := range request.Positions {
		hold := r.askedHolds[position]
		if hold == nil || !r.isParty(caller, hold.DebitAccount, hold.CreditAccount) {
			continue
		}
		if position <= r.model.window.horizon.Position {
			r.Count("holds read from before the window: "+hold.State.String(), 1)
		}
		if hold.ClosedBy != nil && caller != operator {
			hold = proto.CloneOf(hold)
			hold.ClosedBy = shownTo(caller, hold.ClosedBy)
		}
		want.Holds = append(want.Holds, hold)
	}
	return want
}

func (r *Replay) openHolds(caller uint32, request *api.ListOpenHoldsRequest) *api.ListOpenHoldsResponse {
	order := func(a, b *api.Hold) int {
		return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.Position, b.Position))
	}
	var holds []*api.Hold
	list := r.model.HoldsDebiting
	if request.Incoming {
		list = r.model.HoldsCrediting
	}
	for _, entry := range list(cmp.Or(caller, request.GetBank())) {
		if hold := openHold(entry); order(hold, &api.Hold{Deadline: request.AfterDeadline, Position: request.AfterPosition}) > 0 {
			holds = append(holds, hold)
		}
	}
	slices.SortFunc(holds, order)
	return &api.ListOpenHoldsResponse{Position: r.position, Holds: holds[:min(len(holds), int(request.Limit))]}
}

func (r *Replay) accounts(caller uint32, request *api.ListAccountsRequest) *api.ListAccountsResponse {
	want, bank := &api.ListAccountsResponse{Position: r.position}, cmp.Or(caller, request.GetBank())
	accounts := r.model.opened
	if bank != allBanks {
		accounts = r.model.scheme.bank(bank).accounts
	}
	if after := r.model.accounts[request.AfterAccount]; after != nil {
		accounts = accounts[sort.Search(len(accounts), func(i int) bool { return accounts[i].place > after.place }):]
	}
	for _, account := range accounts[:min(len(accounts), int(request.Limit))] {
		want.Accounts = append(want.Accounts, account.State())
	}
	return want
}

// positionAt returns the last position so far that was logged at or before a time.
func (r *Replay) positionAt(time uint64) uint64 {
	later := sort.Search(len(r.stamps), func(i int) bool { return r.stamps[i].time > time })
	if later == len(r.stamps) {
		return r.position
	}
	return r.stamps[later].position - 1
}

// checkRefusedRanges checks that a read was refused only for a time that was not final yet, or a cursor beyond the log.
func (r *Replay) checkRefusedRanges() {
	for _, call := range r.calls {
		var until *uint64
		switch {
		case call.Method == SearchLog && call.Code == codes.FailedPrecondition:
			if decode[api.SearchLogRequest](call.Request).AfterPosition <= r.ShownBefore(call.Sent) {
				r.Break(Answered, "%v was refused, although the log had reached its cursor", call)
			}
			continue
		case call.Code != codes.InvalidArgument:
			continue
		case call.Method == GetLogPosition:
			until = &decode[api.GetLogPositionRequest](call.Request).Time
		case call.Method == GetStatement:
			until = decode[api.GetStatementRequest](call.Request).Until
		case call.Method == ReadLog:
			until = decode[api.ReadLogRequest](call.Request).Until
		case call.Method == SearchLog:
			until = decode[api.SearchLogRequest](call.Request).Until
		default:
			continue
		}
		r.Count("reads by a time that was not final", 1)
		shown := r.ShownBefore(call.Sent)
		if until == nil || r.positionAt(*until) < shown && r.model.loading.lastPosition < shown {
			r.Break(Answered, "%v ended with %v: %s", call, call.Code, call.Message)
		}
	}
}

// inTimes returns a test of whether a position was logged in a range of time, either of whose ends may be unset.
func (r *Replay) inTimes(since, until *uint64) func(position uint64) bool {
	after, last := uint64(0), r.position
	if since != nil && *since > 0 {
		after = r.positionAt(*since - 1)
	}
	if until != nil {
		last = r.positionAt(*until)
	}
	return func(position uint64) bool { return after < position && position <= last }
}

func (r *Replay) limitsOf(bank uint32) *api.GetLimitsResponse {
	limits := r.model.limits
	want := &api.BankLimits{Bank: &bank, OpenHolds: uint64(limits.openHolds[bank]), UndatedIds: limits.undatedIDs[bank]}
	for _, limit := range slices.Sorted(maps.Keys(builtInLimits)) {
		_, isSet := limits.settings[LimitName{bank, limit}]
		want.Limits = append(want.Limits, &api.LimitValue{Limit: limit, Value: limits.Value(bank, limit), IsSet: isSet})
	}
	return &api.GetLimitsResponse{Position: r.position, Banks: []*api.BankLimits{want}}
}

func (r *Replay) positions(only uint32) *api.GetPositionsResponse {
	scheme := &r.model.scheme
	want := &api.GetPositionsResponse{Position: r.position, Cycle: scheme.OpenCycle().Cycle, FirstPosition: scheme.OpenCycle().FirstPosition}
	numbers := []uint32{only}
	if only == allBanks {
		numbers = slices.Sorted(maps.Keys(scheme.banks))
	}
	for _, number := range numbers {
		bank := scheme.bank(number)
		state := &api.BankState{Bank: number, Status: bank.status, OwnAccounts: r.model.limits.ownAccounts[number]}
		state.FirstAccount, state.LastAccount = bank.firstAccount, bank.lastAccount
		state.FirmOnly, state.SignedOff = bank.firmOnly, bank.signedOff
		currencies := slices.Sorted(maps.Keys(bank.positions))
		state.Debts = scheme.unsettled.list(number, currencies)
		for _, currency := range currencies {
			if p := bank.positions[currency]; p.hasAccount || p.cap != nil {
				position := &api.BankPosition{Totals: p.totals(number, currency), Held: p.held.String(), NetDebitCap: p.cap}
				if owed := scheme.unsettled.total(BankCurrency{number, currency}); owed.Sign() > 0 {
					position.Unsettled = owed.String()
				}
				state.Positions = append(state.Positions, position)
			}
		}
		if number == only || len(state.Positions) > 0 || bank.status != active || bank.firstAccount != 0 || bank.firmOnly || bank.signedOff {
			want.Banks = append(want.Banks, state)
		}
	}
	return want
}

// cycle returns the answer to GetCycle, or nil if that must be NOT_FOUND.
func (r *Replay) cycle(caller uint32, request *api.GetCycleRequest) *api.GetCycleResponse {
	cycles := r.model.scheme.cycles
	number := cmp.Or(request.Cycle, uint64(len(cycles)))
	if number == 0 || number > uint64(len(cycles)) {
		return nil
	}
	want, bank := proto.CloneOf(cycles[number-1]), cmp.Or(caller, request.GetBank())
	want.Position = r.position
	want.Totals = slices.DeleteFunc(want.Totals, func(t *api.Totals) bool { return bank != allBanks && t.Bank != bank })
	return want
}

// returnable returns the answer to GetReturnable, or nil if that must be NOT_FOUND.
func (r *Replay) returnable(caller uint32, request *api.GetReturnableRequest) *api.GetReturnableResponse {
	scheme := &r.model.scheme
	post := scheme.posts[request.PaymentPosition]
	payment := scheme.PaymentAt(cmp.Or(post, request.PaymentPosition))
	if payment == nil || !r.isParty(caller, payment.debit, payment.credit) {
		return nil
	}
	name := SealName{payment.position, payment.id}
	if post != 0 {
		name.id = payment.holdID
	}
	want := &api.GetReturnableResponse{
		Position: r.position, DebitAccount: payment.credit, CreditAccount: payment.debit, Returns: r.listReturns(caller, payment, request),
		Original: &api.Original{Id: name.id.String(), Position: payment.position, Time: payment.time, Amount: payment.amount, Seal: scheme.seals[name]},
	}
	if !r.model.isTooLateToReturn(payment.time, r.time) {
		want.Remaining = payment.amount - scheme.returned[payment.position]
	}
	return want
}

// checkDenials checks each NOT_FOUND, once the whole log has been replayed. Such an answer has no position, so it is
// wrong only if the thing was in the part of the log that had been shown when the call began.
func (r *Replay) checkDenials() {
	for _, call := range r.calls {
		if call.Code != codes.NotFound {
			continue
		}
		var position uint64
		switch call.Method {
		case GetCycle:
			number := max(1, decode[api.GetCycleRequest](call.Request).Cycle)
			position = r.cycle(call.Caller, &api.GetCycleRequest{Cycle: number}).GetLastPosition()
		case GetReturnable:
			request := decode[api.GetReturnableRequest](call.Request)
			position = r.returnable(call.Caller, request).GetOriginal().GetPosition()
		}
		if position != 0 && position <= r.ShownBefore(call.Sent) {
			r.Break(Durable, "%v did not find what is at %d", call, position)
		}
	}
}

// checkFeeds checks the transfers in each complete read of a bank's feed, and that it has no controls.
func (r *Replay) checkFeeds() {
	for _, call := range r.calls {
		if call.Method != ReadFeed || !call.ok() {
			continue
		}
		request, entries := decode[api.ReadLogRequest](call.Request), decode[api.ReadLogResponse](call.Reply).Entries
		feed, inTimes := r.feeds[request.Bank], r.inTimes(request.Since, request.Until)
		first, _ := slices.BinarySearch(feed, request.AfterPosition+1)
		end, _ := slices.BinarySearch(feed, request.LastPosition+1)
		want := slices.DeleteFunc(slices.Clone(feed[first:end]), func(position uint64) bool { return !inTimes(position) })
		isOthersRefusal := func(entry *api.Entry) bool {
			return entry.GetAccount() != nil && entry.Outcome != accepted && entry.SenderBank != request.Bank
		}
		if slices.ContainsFunc(entries, isOthersRefusal) {
			r.Break(Ordered, "%v, the feed of %v, has an account that another sender failed to open", call, request)
		}
		entries = slices.DeleteFunc(entries, func(entry *api.Entry) bool { return entry.GetAccount() != nil })
		if r.Count("entries in banks' feeds", len(entries)); !r.areShown(call, request.Bank, entries, want) {
			r.Break(Ordered, "%v is not the feed of %v: it has %d transfers, and the log has %d", call, request, len(entries), len(want))
		}
	}
}

// checkNets checks, without the model, that the net figures of all banks sum to zero in each currency.
func checkNets(h *History, v *Verdict) {
	for _, read := range h.reads {
		var totals []*api.Totals
		switch {
		case read.Caller != operator:
		case read.Method == GetCycle && decode[api.GetCycleRequest](read.Request).Bank == nil:
			totals = decode[api.GetCycleResponse](read.Reply).Totals
		case read.Method == GetPositions && decode[api.GetPositionsRequest](read.Request).Bank == nil:
			for _, bank := range decode[api.GetPositionsResponse](read.Reply).Banks {
				for _, position := range bank.Positions {
					totals = append(totals, position.Totals)
				}
			}
		}
		sums := map[string]*big.Int{}
		for _, t := range totals {
			net, isNumber := new(big.Int).SetString(t.Net, 10)
			if !isNumber {
				v.Break(Rules, "%v has the net figure %q", read.Call, t.Net)
				continue
			}
			sums[t.Currency] = net.Add(net, cmp.Or(sums[t.Currency], new(big.Int)))
		}
		for currency, sum := range sums {
			if v.Count("sums of all banks' net figures", 1); sum.Sign() != 0 {
				v.Break(Rules, "%v has net figures in %s that sum to %v", read.Call, currency, sum)
			}
		}
	}
}
