// The check of what an answer says about the first use of each ID that it refuses as a repeat.

package main

import (
	"slices"

	"blackbox/api"
)

// Repeats has what the log says about the entries and the IDs that answers have named.
type Repeats struct {
	firsts  map[uint64]*api.Entry // by position
	wasPaid map[SentID]bool
}

// withoutRepeats returns the part of a write's answer that must be the same on every attempt, as its entries have it. The
// rest may depend on the archive, and on the release that answers.
func withoutRepeats(reply []byte, entries []*api.Entry) []byte {
	answer := decode[api.WriteResponse](reply)
	if len(answer.Repeats) == 0 {
		return reply
	}
	for _, repeat := range answer.Repeats {
		// An unverifiable ID is called a duplicate if its transfer was paid, or may have been.
		mayBePaid := repeat.FirstOutcome == accepted || repeat.Kind == api.RepeatKind_REPEAT_KIND_UNKNOWN
		if i := int(repeat.Index); i < min(len(entries), len(answer.Outcomes)) && mayBePaid &&
			entries[i].Outcome == unverifiable && answer.Outcomes[i] == duplicate {
			answer.Outcomes[i] = unverifiable
		}
	}
	answer.Repeats = nil
	return encode(answer)
}

// eachAnswer visits every answer that refuses a transfer as a repeat, or says that it does.
func (r *Replay) eachAnswer(visit func(*Call, []*api.Transfer, *api.WriteResponse)) {
	for _, write := range r.writes {
		for _, call := range write.answers {
			answer := decode[api.WriteResponse](call.Reply)
			if call.Method == CreateTransfers && (len(answer.Repeats) > 0 || slices.ContainsFunc(answer.Outcomes, isRepeat)) {
				visit(call, decode[api.CreateTransfersRequest](write.first.Request).Transfers, answer)
			}
		}
	}
}

func isRepeat(outcome api.Outcome) bool {
	return outcome == duplicate || outcome == tooOld || outcome == unverifiable
}

func (r *Replay) noteRepeats() {
	r.repeated = Repeats{map[uint64]*api.Entry{}, map[SentID]bool{}}
	r.eachAnswer(func(call *Call, sent []*api.Transfer, answer *api.WriteResponse) {
		for _, repeat := range answer.Repeats {
			r.repeated.firsts[repeat.FirstPosition] = nil
			if repeat.Kind == api.RepeatKind_REPEAT_KIND_NEVER_RAN && int(repeat.Index) < len(sent) {
				r.repeated.wasPaid[SentID{call.Caller, idOf(sent[repeat.Index].Id)}] = false
			}
		}
	})
}

// keepRepeated keeps what the checks need of an entry. A payment that follows a refusal does not contradict it.
func (r *Replay) keepRepeated(item Item) {
	if _, isNamed := r.repeated.firsts[item.Position]; isNamed {
		r.repeated.firsts[item.Position] = item.Entry
	}
	if _, isNamed := r.repeated.wasPaid[item.id]; isNamed && item.Outcome == accepted && isPayment(item.Entry) {
		r.repeated.wasPaid[item.id] = r.repeated.wasPaid[item.id] || !slices.ContainsFunc(r.model.Owners(item.id), func(it uint64) bool { return r.tooOldAt[it] })
	}
}

func (r *Replay) checkRepeats() {
	r.eachAnswer(func(call *Call, sent []*api.Transfer, answer *api.WriteResponse) {
		var want, got []int
		for index, outcome := range answer.Outcomes {
			if isRepeat(outcome) {
				want = append(want, index)
			}
		}
		for _, repeat := range answer.Repeats {
			got = append(got, int(repeat.Index))
		}
		if !slices.Equal(want, got) {
			if len(got) > 0 || !r.mayBePrevious(call) {
				r.Break(Once, "%v explains the transfers %v, and its repeats are %v", call, got, want)
			}
			return
		}
		for _, repeat := range answer.Repeats {
			if r.Count("repeats explained, "+repeat.Kind.String(), 1); !r.isTrueRepeat(call.Caller, sent[repeat.Index], repeat) {
				r.Break(Once, "%v says of %v that %v, and the log has %v", call, sent[repeat.Index], repeat, r.repeated.firsts[repeat.FirstPosition])
			}
		}
	})
}

func (r *Replay) isTrueRepeat(caller uint32, sent *api.Transfer, repeat *api.Repeat) bool {
	first := r.repeated.firsts[repeat.FirstPosition]
	if first == nil {
		neverRan := repeat.Kind == api.RepeatKind_REPEAT_KIND_NEVER_RAN
		return repeat.FirstPosition == 0 && repeat.FirstOutcome == api.Outcome_OUTCOME_UNSPECIFIED &&
			repeat.Kind != api.RepeatKind_REPEAT_KIND_SAME && !(neverRan && r.repeated.wasPaid[SentID{caller, idOf(sent.Id)}])
	}
	shown := first
	if caller != operator && first.SenderBank != caller {
		hasClosedItsHold := sent.HoldId != "" && first.Outcome == accepted && slices.Contains(r.model.Parties(sent), caller)
		if r.model.SentFor(first) != caller && !hasClosedItsHold {
			return false
		}
		shown = r.shownToPayer(caller, first)
	}
	then, now := asSent(first.TransferOrNote()), sent
	if idOf(then.GetId()) != idOf(now.Id) || shown.Outcome != repeat.FirstOutcome {
		return false
	}
	isSame := then.Kind == now.Kind && then.DebitAccount == now.DebitAccount && then.CreditAccount == now.CreditAccount &&
		then.Amount == now.Amount && then.Reference == now.Reference && idOf(then.HoldId) == idOf(now.HoldId) &&
		then.UpTo == now.UpTo && then.DespiteFreeze == now.DespiteFreeze
	if repeat.Kind == api.RepeatKind_REPEAT_KIND_SAME && repeat.FirstMoved != movedBy(first) {
		return false
	}
	return isSame || repeat.Kind == api.RepeatKind_REPEAT_KIND_CONFLICT
}
